package cli_test

import (
	"encoding/json"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/golang-jwt/jwt/v5"

	"github.com/novellastream/chunkpay/internal/admin"
	"github.com/novellastream/chunkpay/internal/admin/adminclient"
	"github.com/novellastream/chunkpay/internal/admin/stafflogin"
	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/internal/cluster"
	"github.com/novellastream/chunkpay/internal/cluster/clustertest"
	"github.com/novellastream/chunkpay/internal/config"
	"github.com/novellastream/chunkpay/payword"
	"github.com/novellastream/chunkpay/test/identityprovider"
)

// newShell returns a shell whose cluster directory has the files with names from source.
func newShell(t *testing.T, source string, names ...string) shell {
	s := shell{t, t.TempDir()}
	testutil.RequireNoError(t, os.MkdirAll(filepath.Join(s.directory, ".chunkpay", "keys"), 0o700))
	for _, name := range names {
		s.writeFile(filepath.Join(".chunkpay", name), string(testutil.Must(os.ReadFile(filepath.Join(source, name)))))
	}
	return s
}

// listAuditRecords returns "ACTOR OPERATION CODE" for each audit record of the brokers.
func listAuditRecords(running *cluster.Cluster) (records []string) {
	for _, broker := range running.ListRole(config.RoleBroker) {
		for line := range strings.Lines(string(testutil.Must(os.ReadFile(running.LogPath(broker))))) {
			var record struct{ Msg, Actor, Operation, Code string }
			if json.Unmarshal([]byte(line), &record) == nil && record.Msg == "admin request" {
				records = append(records, fmt.Sprint(record.Actor, " ", record.Operation, " ", record.Code))
			}
		}
	}
	return records
}

// findText returns the files under directory that contain text.
func findText(directory, text string) (paths []string) {
	_ = filepath.WalkDir(directory, func(path string, _ fs.DirEntry, _ error) error { // The function returns no error.
		if content, _ := os.ReadFile(path); strings.Contains(string(content), text) { // A directory has no content.
			paths = append(paths, path)
		}
		return nil
	})
	return paths
}

func TestSupportLogsInAndFreezesButIssuesNoCredit(t *testing.T) {
	provider := identityprovider.Start(t)
	clustertest.BuildExecutable(t) // The build uses the real cache directory.
	t.Setenv("SSL_CERT_FILE", provider.CertificatePath)
	t.Setenv("XDG_CACHE_HOME", t.TempDir())
	running := clustertest.Start(t, cluster.Options{GatewayCount: 1, Initialize: func(settings *config.Cluster, directory string) error {
		settings.ShardCount, settings.Staff = 2, provider.BuildSettings()
		settings.Staff.JWKS = provider.URL + "/keys"
		testutil.RequireNoError(t, cluster.Initialize(settings, directory))
		return settings.ReplaceStaffKey()
	}})
	directory := running.Config.Directory
	operator := newShell(t, directory, config.FileName, "keys/ca.crt", "keys/admin.key")
	support := newShell(t, directory, config.FileName, "keys/ca.crt")
	operator.expectSuccess("deposit viewer-name 500 --reference r1", "Credited")
	operator.expectFailure("login", "keys/admin.key")

	support.expectFailure("balance viewer-name", "run `chunkpay login`")
	support.writeFile("viewer.jwt", provider.IssueToken("viewer-name", jwt.MapClaims{"groups": "finance", "aud": running.Config.Login.Audience}))
	support.expectFailure("login --identity-token-file viewer.jwt", "unauthenticated")
	support.writeFile("intern.jwt", "\ufeff"+provider.IssueToken("intern@example.com", nil)+"\r\n")
	support.expectFailure("login --identity-token-file intern.jwt", "[staff.groups]")
	support.expectSuccess("login", identityprovider.UserCode)
	support.expectSuccess("balance viewer-name", "500")
	support.expectFailure("deposit viewer-name 5 --reference r2", "forbidden")
	support.expectFailure("adjust viewer-name --class cash --amount 5 --reference r3 --reason gift", "forbidden")
	support.expectFailure("settings --price 200", "forbidden")
	support.expectSuccess("freeze viewer-name --reason personal-reason", "is frozen")
	support.expectSuccess("freezes", `"staff:`+identityprovider.DeviceUser+`"  "personal-reason"`)
	support.expectSuccess("statement viewer-name", `reason "personal-reason"`)
	operator.expectSuccess("backup", "Archived")
	operator.expectSuccess("events", `"reason":"personal-reason"`)

	operator.expectSuccess("erase viewer-name", "")
	operator.expectSuccess("backup", "Archived")
	support.expectSuccess("freezes", identityprovider.DeviceUser+`"  ""`)
	for _, text := range []string{"personal-reason", "viewer-name"} {
		if paths := append(findText(directory, text), findText(operator.directory, text)...); len(paths) > 0 {
			t.Errorf("after the erasure, %q is in %v", text, paths)
		}
	}
	support.expectSuccess("freeze viewer-name --undo", "not frozen")
	support.expectSuccess("freezes", "No account is frozen")

	expired := provider.IssueToken("late@example.com", jwt.MapClaims{"groups": "finance", "exp": time.Now().Add(-time.Hour).Unix()})
	testutil.RequireNoError(t, stafflogin.SaveToken(running.Config, expired))
	support.expectFailure("balance viewer-name", "run `chunkpay login`")
	support.expectSuccess("logout", "Logged out")
	support.expectFailure("freezes", "not logged in")

	records, actor := listAuditRecords(running), "staff:"+identityprovider.DeviceUser
	for expected, expectedCount := range map[string]int{
		actor + " POST /v1/freezes ok": 2, actor + " GET /v1/freezes ok": 3, actor + " POST /v1/deposits forbidden": 1,
		actor + " GET /v1/accounts/{account}/history ok": 1, " POST /v1/tokens unauthenticated": 1,
		"staff:intern@example.com POST /v1/tokens forbidden": 1, "staff:late@example.com POST /v1/tokens login_expired": 1,
	} {
		// A client that gives up on a stalled broker repeats its request, which is then recorded twice.
		if count := strings.Count("\n"+strings.Join(records, "\n\n")+"\n", "\n"+expected+"\n"); count < expectedCount {
			t.Errorf("%d audit records are %q, expected %d:\n%s", count, expected, expectedCount, strings.Join(records, "\n"))
		}
	}
	checkFreezePages(t, running.Config)
}

func checkFreezePages(t *testing.T, settings *config.Cluster) {
	client, accountKey := testutil.Must(adminclient.New(settings, "")), testutil.Must(settings.LoadAccountKey())
	var freezes []admin.Freeze
	reasons := map[payword.AccountID]string{}
	for index := range 2*admin.MaxFreezesPerPage + 1 {
		name := fmt.Sprint("account-", index)
		freezes = append(freezes, admin.Freeze{Account: name, Frozen: true, Reason: name})
		reasons[payword.DeriveAccountID(accountKey, name)] = name
	}
	testutil.Must(client.SetFrozen(t.Context(), freezes))
	listed := testutil.Must(client.ListFreezes(t.Context()))
	testutil.RequireEqual(t, "count of listed freezes", len(listed), len(freezes))
	listed = slices.DeleteFunc(listed, func(freeze admin.FrozenAccount) bool {
		defer delete(reasons, freeze.Account)
		return freeze.Reason != "" && freeze.Reason == reasons[freeze.Account]
	})
	testutil.RequireEqual(t, "count of repeated or wrong freezes", len(listed), 0)
}
