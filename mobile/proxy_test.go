package mobile

import (
	"net/http"
	"testing"

	"github.com/novellastream/chunkpay/internal/base/testutil"
)

func TestProxyListensAgainAfterItsSocketWasReclaimed(t *testing.T) {
	server := testutil.Must(startProxy())
	defer server.stop()
	testutil.RequireNoError(t, server.listener.Close())
	testutil.RequireNoError(t, server.restoreListener())
	response, err := http.Get("http://" + server.address)
	testutil.RequireNoError(t, err)
	defer response.Body.Close()
	testutil.RequireEqual(t, "status without a title", response.StatusCode, http.StatusNotFound)
}
