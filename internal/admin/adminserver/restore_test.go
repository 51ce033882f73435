package adminserver

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/novellastream/chunkpay/internal/admin"
	"github.com/novellastream/chunkpay/internal/config"
	"github.com/novellastream/chunkpay/internal/config/auth"
)

func TestBrokerRefusesOnlyRestoresThatItHasMissed(t *testing.T) {
	first, sibling, second := "1-"+strings.Repeat("a", 32), "1-"+strings.Repeat("b", 32), "2-"+strings.Repeat("c", 32)
	for _, testCase := range []struct {
		own, header, token string
		overrideGeneration uint16
		isServed           bool
	}{
		{"", "", "", 0, true}, {first, "", "", 0, true}, {first, first, first, 0, true}, {second, first, first, 0, true},
		{"", first, "", 0, false}, {"", "", first, 0, false}, {first, second, "", 0, false}, {first, "", second, 1, false},
		{first, sibling, "", 0, false}, {first, "", sibling, 0, false}, {first, "text", "", 0, false},
		// The second restore has been abandoned.
		{first, first, second, 2, true}, {first, second, second, 2, false},
	} {
		cluster := &config.Cluster{OverrideGeneration: testCase.overrideGeneration}
		cluster.Restore, _ = config.ParseRestore(testCase.own)
		request := httptest.NewRequest(http.MethodGet, admin.PathStatus, nil)
		request.Header.Set(admin.HeaderRestore, testCase.header)
		server := &Server{options: Options{Cluster: cluster}}
		if failure := server.checkRestore(request, &auth.Claims{Restore: testCase.token}); (failure == nil) != testCase.isServed {
			t.Errorf("%+v: the failure is %v", testCase, failure)
		}
	}
}
