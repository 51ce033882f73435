package conn

import (
	"crypto/tls"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/novellastream/chunkpay/internal/base/testutil"
	"github.com/novellastream/chunkpay/internal/config"
)

func TestRefreshInstallsOnlyACompleteCertificate(t *testing.T) {
	f := startServerFixture(t, func(*config.GatewaySettings) {})
	// The node's own key pair stands in for a renewed one.
	for _, step := range []struct{ extension, expectedName string }{{".crt", "chunkpay gateway"}, {".key", "gateway-1"}} {
		renewed := testutil.Must(os.ReadFile(f.Cluster.ResolvePath("keys/gateway-1" + step.extension)))
		if err := os.WriteFile(f.Cluster.ResolvePath("keys/public"+step.extension), renewed, 0o600); err != nil {
			t.Fatal(err)
		}
		err := f.server.credentials.refresh()
		connection := testutil.Must(tls.Dial("tcp", f.Cluster.Gateways[0].Address, f.Tls))
		connection.Close()
		if name := connection.ConnectionState().PeerCertificates[0].Subject.CommonName; name != step.expectedName {
			t.Errorf("after replacing public%s (%v), the certificate is %q, expected %q", step.extension, err, name, step.expectedName)
		}
	}
}

func TestTicketKeysOverlapBetweenPeriodsAndThenExpire(t *testing.T) {
	secret, start := []byte("secret"), time.Unix(1_800_000_000, 0)
	key := deriveTicketKeys(secret, start)[0]
	for offset, expected := range map[time.Duration]bool{-12 * time.Hour: true, 24 * time.Hour: true, 36 * time.Hour: false} {
		if slices.Contains(deriveTicketKeys(secret, start.Add(offset)), key) != expected {
			t.Errorf("after %v, accepted = %t, expected %t", offset, !expected, expected)
		}
	}
}
