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

func TestOverridesCountOnlyUnderTheRestoreOfTheBroker(t *testing.T) {
	restore := "1-" + strings.Repeat("a", 32)
	for _, testCase := range []struct{ ownRestore, callerRestore, header, token, expected string }{
		{"", "", "", "", ""}, {"", "", "[0,2]", "", "[0,2]"}, {"", "", "", "[3,0]", "[3,0]"}, {restore, restore, "[2,3]", "[4,0]", "[4,3]"},
		// The cluster has been restored since, or the caller's restore has been abandoned.
		{restore, "", "[5,5]", "[5,5]", ""}, {"", restore, "", "[5,5]", ""},
		{"", "", "[1]", "", "refused"}, {"", "", "[1,65536]", "", "refused"}, {"", "", "text", "", "refused"},
	} {
		cluster := &config.Cluster{ShardCount: 2}
		cluster.Restore, _ = config.ParseRestore(testCase.ownRestore)
		request := httptest.NewRequest(http.MethodGet, admin.PathSettings, nil)
		request.Header.Set(admin.HeaderRestore, testCase.callerRestore)
		request.Header.Set(admin.HeaderOverride, testCase.header)
		server := &Server{options: Options{Cluster: cluster}}
		generations, failure := server.findMinGenerations(request, &auth.Claims{Restore: testCase.callerRestore, Override: testCase.token})
		actual := generations.Format()
		if failure != nil {
			actual = "refused"
		}
		if actual != testCase.expected {
			t.Errorf("%+v: the result is %q", testCase, actual)
		}
	}
}
