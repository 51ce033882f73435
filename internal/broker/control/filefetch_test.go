package control

import (
	"encoding/json"
	"os"
	"testing"

	"github.com/novellastream/chunkpay/internal/base/durable"
	"github.com/novellastream/chunkpay/internal/base/testutil"
)

func TestFileAnswerIsBinaryOnlyForACallerThatAcceptsIt(t *testing.T) {
	var released, current spillName
	testutil.RequireNoError(t, json.Unmarshal([]byte(`{"Shard":1,"Name":"name"}`), &released))
	encoded := testutil.Must(json.Marshal(spillName{1, "name", fileRequest{AcceptsBinary: true}}))
	testutil.RequireNoError(t, json.Unmarshal(encoded, &current))
	for _, testCase := range []struct {
		err          error
		expectedJSON string
	}{{nil, `"ZmlsZQ=="`}, {os.ErrNotExist, `""`}, {durable.ErrUnwritten, "null"}} {
		answer := released.buildAnswer([]byte("file"), testCase.err)
		testutil.RequireEqual(t, "answer to release 0.5.0 is binary", answer.isBinary, false)
		testutil.RequireEqual(t, "answer to release 0.5.0", string(testutil.Must(json.Marshal(answer))), testCase.expectedJSON)
		// An empty binary answer would tell the caller that the broker has no copy.
		testutil.RequireEqual(t, "answer is binary", current.buildAnswer([]byte("file"), testCase.err).isBinary, testCase.expectedJSON != "null")
	}
}
