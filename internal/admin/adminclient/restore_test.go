package adminclient

import (
	"strings"
	"testing"
	"time"

	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/internal/config"
	"github.com/novellastream/chunkpay/internal/config/auth"
	"github.com/novellastream/chunkpay/internal/config/authority/authoritytest"
)

func TestClientSendsNoTokenFromBeforeItsRestore(t *testing.T) {
	cluster := authoritytest.CreateCluster(t)
	first, sibling, second := "1-"+strings.Repeat("a", 32), "1-"+strings.Repeat("b", 32), "2-"+strings.Repeat("c", 32)
	for _, testCase := range []struct {
		file, token string
		isAccepted  bool
	}{
		{"", "", true}, {first, first, true}, {"", first, true}, {first, second, true},
		{first, "", false}, {second, first, false}, {first, sibling, false},
	} {
		cluster.Restore = testutil.Must(config.ParseRestore(testCase.token))
		token := testutil.Must(testutil.Must(cluster.LoadAdminIssuer()).IssueToken("billing", time.Hour, auth.Claims{}))
		cluster.Restore = testutil.Must(config.ParseRestore(testCase.file))
		if _, err := New(cluster, token); (err == nil) != testCase.isAccepted {
			t.Errorf("%+v: the error is %v", testCase, err)
		}
	}
}
