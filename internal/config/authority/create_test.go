package authority_test

import (
	"testing"

	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/internal/config"
	"github.com/novellastream/chunkpay/internal/config/authority"
	"github.com/novellastream/chunkpay/internal/config/authority/authoritytest"
)

func TestNodeThatReusesAnIDGetsItsOwnKeyAndCertificate(t *testing.T) {
	cluster, identity := authoritytest.CreateCluster(t), config.Identity{Role: config.RoleBroker, ID: 9}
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
