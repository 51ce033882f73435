package config_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/golang-jwt/jwt/v5"

	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/internal/config"
	"github.com/novellastream/chunkpay/internal/config/auth"
	"github.com/novellastream/chunkpay/protocol"
	"github.com/novellastream/chunkpay/test/identityprovider"
)

// newStaffCluster returns a cluster whose viewers and staff have the same identity provider.
func newStaffCluster(t *testing.T) (*config.Cluster, *identityprovider.Provider) {
	provider, cluster := identityprovider.Start(t), config.NewCluster()
	cluster.ID, cluster.Directory, cluster.ReplicaCount, cluster.Origin.Address = "test", t.TempDir(), 1, "127.0.0.1:1"
	cluster.Brokers = []config.Node{{ID: 1, Address: "127.0.0.1:2", AdminAddress: "127.0.0.1:3"}}
	cluster.RecordFounders()
	cluster.Staff = provider.BuildSettings()
	cluster.Login.Issuer, cluster.Login.JWKS = provider.URL, provider.KeySetPath
	testutil.RequireNoError(t, cluster.CreateKeys())
	testutil.RequireNoError(t, cluster.ReplaceStaffKey())
	testutil.RequireNoError(t, cluster.Save())
	return testutil.Must(config.Load(cluster.Directory)), provider
}

func TestExchangeGrantsOnlyTheRolesOfMappedGroups(t *testing.T) {
	cluster, provider := newStaffCluster(t)
	exchanger, verifier := testutil.Must(cluster.LoadStaffExchanger(t.Context())), testutil.Must(cluster.LoadAdminVerifier())
	const actor = "staff:person@example.com"
	viewerAudience, past := cluster.Login.Audience, time.Now().Add(-time.Hour).Unix()
	for name, testCase := range map[string]struct {
		claims                       jwt.MapClaims
		expectedCode                 protocol.Code
		expectedActor, expectedRoles string
	}{
		"several groups":          {jwt.MapClaims{"groups": []string{"support-team", "all", "finance"}}, protocol.CodeOK, actor, "[billing freeze]"},
		"one group as a string":   {jwt.MapClaims{"groups": "support-team"}, protocol.CodeOK, actor, "[freeze]"},
		"claim roles":             {jwt.MapClaims{"groups": "support-team", "roles": []string{"billing"}}, protocol.CodeOK, actor, "[freeze]"},
		"no groups":               {nil, protocol.CodeForbidden, actor, ""},
		"group named as a role":   {jwt.MapClaims{"groups": []string{"billing"}}, protocol.CodeForbidden, actor, ""},
		"comma in a group's name": {jwt.MapClaims{"groups": "chess,finance"}, protocol.CodeForbidden, actor, ""},
		"groups of another type":  {jwt.MapClaims{"groups": 7}, protocol.CodeUnauthenticated, "", ""},
		"expired":                 {jwt.MapClaims{"groups": "finance", "exp": past}, protocol.CodeLoginExpired, actor, ""},
		"verified address":        {jwt.MapClaims{"groups": "finance", "email_verified": true}, protocol.CodeOK, actor, "[billing]"},
		"unverified address":      {jwt.MapClaims{"groups": "finance", "email_verified": false}, protocol.CodeUnauthenticated, "", ""},
		"unverified, as a string": {jwt.MapClaims{"groups": "finance", "email_verified": "false"}, protocol.CodeUnauthenticated, "", ""},
		"other issuer":            {jwt.MapClaims{"groups": "finance", "iss": "other"}, protocol.CodeUnauthenticated, "", ""},
		"viewer":                  {jwt.MapClaims{"groups": "finance", "aud": viewerAudience}, protocol.CodeUnauthenticated, "", ""},
		"expired viewer":          {jwt.MapClaims{"aud": viewerAudience, "exp": past}, protocol.CodeLoginExpired, "", ""},
		"viewer with both audiences": {
			jwt.MapClaims{"groups": "finance", "aud": []string{identityprovider.ClientID, viewerAudience}}, protocol.CodeUnauthenticated, "", "",
		},
	} {
		t.Run(name, func(t *testing.T) {
			identityToken := provider.IssueToken("person@example.com", testCase.claims)
			if _, failure := verifier.VerifyToken(identityToken); failure == nil {
				t.Error("the provider's token passes as an admin token")
			}
			grant, failure := exchanger.ExchangeToken(identityToken)
			testutil.RequireEqual(t, "actor", grant.Actor, testCase.expectedActor)
			if failure != nil {
				testutil.RequireEqual(t, "code", failure.Reason, testCase.expectedCode)
				testutil.RequireEqual(t, "token", grant.Token, "")
				return
			}
			claims, failure := verifier.VerifyToken(grant.Token)
			testutil.RequireEqual(t, "failure of the admin token", failure, nil)
			testutil.RequireEqual(t, "roles", fmt.Sprint(claims.Roles), testCase.expectedRoles)
			testutil.RequireEqual(t, "lifetime", claims.ExpiresAt.Sub(claims.IssuedAt.Time), auth.MaxStaffTokenLifetime)
			if _, failure := exchanger.ExchangeToken(grant.Token); failure == nil {
				t.Error("an admin token can be exchanged for another")
			}
		})
	}
}

func TestStaffTokenEndsWithTheIdentityTokenTheKeyAndTheTable(t *testing.T) {
	cluster, provider := newStaffCluster(t)
	cluster.SetRestore(config.Restore{Generation: 1, ID: strings.Repeat("a", 32)})
	expiry := time.Now().Add(10 * time.Minute).Unix()
	identityToken := provider.IssueToken("person@example.com", jwt.MapClaims{"groups": "finance", "exp": expiry})
	grant, _ := testutil.Must(cluster.LoadStaffExchanger(t.Context())).ExchangeToken(identityToken)
	verifyGrant := func() (*auth.Claims, *protocol.Error) {
		return testutil.Must(cluster.LoadAdminVerifier()).VerifyToken(grant.Token)
	}
	claims, failure := verifyGrant()
	testutil.RequireEqual(t, "failure", failure, nil)
	testutil.RequireEqual(t, "expiry", claims.ExpiresAt.Unix(), expiry)
	testutil.RequireEqual(t, "restore", claims.Restore, cluster.Restore.String())

	cluster.Staff = nil
	if _, failure := verifyGrant(); failure == nil {
		t.Error("the token is valid without the table [staff]")
	}
	cluster.Staff = provider.BuildSettings()
	testutil.RequireNoError(t, cluster.ReplaceStaffKey())
	if _, failure := verifyGrant(); failure == nil {
		t.Error("the token is valid after the replacement of its key")
	}
}

func TestInvalidStaffTableNamesItsCause(t *testing.T) {
	cluster, provider := newStaffCluster(t)
	for expected, change := range map[string]func(*config.Staff){
		"staff.audience equals login.audience": func(staff *config.Staff) { staff.Audience = cluster.Login.Audience },
		`staff.issuer ("")`:                    func(staff *config.Staff) { staff.Issuer = "" },
		"[staff.groups] is empty":              func(staff *config.Staff) { staff.Groups = nil },
		`staff.groups."finance": role "admin"`: func(staff *config.Staff) { staff.Groups["finance"] = []auth.Role{"admin"} },
	} {
		cluster.Staff = provider.BuildSettings()
		change(cluster.Staff)
		if err := cluster.Validate(); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("Validate() = %v, expected an error with %q", err, expected)
		}
	}
}
