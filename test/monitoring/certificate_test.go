package monitoring_test

import (
	"crypto"
	"crypto/rand"
	"crypto/x509"
	"strings"
	"testing"
	"time"

	"github.com/novellastream/chunkpay/internal/admin/health"
	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/internal/cluster"
	"github.com/novellastream/chunkpay/internal/cluster/clustertest"
	"github.com/novellastream/chunkpay/internal/config"
	"github.com/novellastream/chunkpay/internal/config/keystore"
)

func TestCertificateThatExpiresTomorrowIsReported(t *testing.T) {
	for _, name := range []string{"public", keystore.AuthorityName, "gateway-1"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			settings := clustertest.Start(t, cluster.Options{BrokerCount: 1, GatewayCount: 1, Initialize: func(settings *config.Cluster, directory string) error {
				settings.ShardCount, settings.ReplicaCount = 1, 1
				testutil.RequireNoError(t, cluster.Initialize(settings, directory))
				files := settings.KeyFiles()
				issuer, template := testutil.Must(files.LoadKeyPair(keystore.AuthorityName)), testutil.Must(files.ReadCertificates(name))[0]
				template.NotAfter = time.Now().Add(24 * time.Hour)
				encoded := testutil.Must(x509.CreateCertificate(rand.Reader, template, issuer.Leaf, template.PublicKey, issuer.PrivateKey.(crypto.Signer)))
				return files.WriteCertificates(name, testutil.Must(x509.ParseCertificate(encoded)))
			}}).Config
			metrics := testutil.Must(testutil.FetchText(testutil.Must(settings.LoadAdminTLS()), "https://"+settings.Gateways[0].AdminAddress+"/metrics"))
			if expected := `chunkpay_certificate_renewal_due{file="` + name + `.crt"} 1`; !strings.Contains(metrics, expected) {
				t.Errorf("the gateway does not export %s", expected)
			}
			var summaries string
			for _, problem := range testutil.Must((&health.Monitor{Directory: settings.Directory}).Check(t.Context())).Problems {
				summaries += problem.Summary
			}
			if !strings.Contains(summaries, "certificate") {
				t.Errorf("the problems are %q, expected one with a certificate", summaries)
			}
		})
	}
}
