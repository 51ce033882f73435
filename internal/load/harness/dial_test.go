package harness

import (
	"crypto/tls"
	"crypto/x509"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/novellastream/chunkpay/internal/base/testutil"
)

func TestUntrustedCertificateIsNamed(t *testing.T) {
	server := httptest.NewTLSServer(http.NotFoundHandler())
	defer server.Close()
	address, settings := server.Listener.Addr().String(), &tls.Config{RootCAs: x509.NewCertPool()}
	if err := checkCertificate(t.Context(), address, settings); err == nil || !strings.Contains(err.Error(), "do not trust the certificate of "+address) {
		t.Errorf("checkCertificate returned %v, expected an error that names the certificate", err)
	}
	settings.RootCAs.AddCert(server.Certificate())
	testutil.RequireNoError(t, checkCertificate(t.Context(), address, settings))
}
