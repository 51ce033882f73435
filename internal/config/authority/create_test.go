package authority_test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/internal/config"
	"github.com/novellastream/chunkpay/internal/config/authority"
	"github.com/novellastream/chunkpay/internal/config/authority/authoritytest"
)

func TestNodeThatReusesAnIDGetsItsOwnKeyAndCertificate(t *testing.T) {
	cluster, identity := authoritytest.CreateCluster(t), config.Identity{Role: config.RoleGateway, ID: 9}
	addNode := func(host string) string {
		testutil.RequireNoError(t, authority.AddNode(cluster, identity.Role, config.Node{ID: identity.ID, Address: host + ":7100", AdminAddress: host + ":7101"}))
		certificate := testutil.Must(cluster.KeyFiles().LoadKeyPair(identity.String())).Leaf
		testutil.RequireNoError(t, certificate.VerifyHostname(host))
		return string(certificate.RawSubjectPublicKeyInfo)
	}
	firstKey := addNode("db1")
	testutil.RequireEqual(t, "a repeat keeps the key", addNode("db1") == firstKey, true)
	testutil.RequireNoError(t, cluster.RemoveNode(identity))
	testutil.RequireEqual(t, "the new host has the old key", addNode("db2") == firstKey, false)
}

func TestRenewalKeepsTheCertificateOfAPublicAuthority(t *testing.T) {
	cluster, path := authoritytest.CreateCluster(t), filepath.Join("keys", "public.crt")
	testutil.RequireNoError(t, authority.RenewCertificate(cluster, "public"))
	foreign := testutil.Must(os.ReadFile(authoritytest.CreateCluster(t).ResolvePath(path)))
	testutil.RequireNoError(t, os.WriteFile(cluster.ResolvePath(path), foreign, 0o600))
	if err := authority.RenewCertificate(cluster, "public"); err == nil {
		t.Error("the renewal succeeded, expected a refusal")
	}
	testutil.RequireEqual(t, "certificate", string(testutil.Must(os.ReadFile(cluster.ResolvePath(path)))), string(foreign))
}

func TestIDOfARemovedBrokerIsRefused(t *testing.T) {
	cluster, identity := authoritytest.CreateCluster(t), config.Identity{Role: config.RoleBroker, ID: 9}
	addBroker := func(host string) error {
		return authority.AddNode(cluster, identity.Role, config.Node{ID: identity.ID, Address: host + ":7100", AdminAddress: host + ":7101"})
	}
	testutil.RequireNoError(t, addBroker("db1"))
	testutil.RequireNoError(t, cluster.RemoveNode(identity))
	for range 2 {
		if err := addBroker("db2"); err == nil {
			t.Fatal("the ID was accepted")
		}
	}
}
