package adminserver

import (
	"strings"
	"testing"

	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/internal/config"
	"github.com/novellastream/chunkpay/internal/config/auth"
	"github.com/novellastream/chunkpay/protocol"
)

func TestBrokerAcceptsOnlyTokensOfItsOwnRestore(t *testing.T) {
	first, sibling, second := "1-"+strings.Repeat("a", 32), "1-"+strings.Repeat("b", 32), "2-"+strings.Repeat("c", 32)
	for _, testCase := range []struct {
		own, token string
		expected   protocol.Code
	}{
		{"", "", protocol.CodeOK}, {first, first, protocol.CodeOK},
		{first, "", protocol.CodeUnauthenticated}, {second, first, protocol.CodeUnauthenticated}, {first, "text", protocol.CodeUnauthenticated},
		{"", first, protocol.CodeUnavailable}, {first, second, protocol.CodeUnavailable}, {first, sibling, protocol.CodeUnavailable},
	} {
		server := &Server{options: Options{Cluster: &config.Cluster{Restore: testutil.Must(config.ParseRestore(testCase.own))}}}
		code := protocol.CodeOK
		if failure := server.checkRestore(&auth.Claims{Restore: testCase.token}); failure != nil {
			code = failure.Reason
		}
		if code != testCase.expected {
			t.Errorf("%+v: the code is %v", testCase, code)
		}
	}
}
