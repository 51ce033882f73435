package mtls

import (
	"crypto/x509"
	"slices"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/novellastream/chunkpay/internal/config/keystore"
)

// A certificate is due for renewal in the last sixth of its lifetime, within these limits.
// Automatic issuers renew with a third left, so their certificates are never due.
const minRenewalPeriod, maxRenewalPeriod = 36 * time.Hour, 30 * 24 * time.Hour

// IsRenewalDue reports whether certificate has expired or is about to.
func IsRenewalDue(certificate *x509.Certificate) bool {
	return time.Until(certificate.NotAfter) < min(max(certificate.NotAfter.Sub(certificate.NotBefore)/6, minRenewalPeriod), maxRenewalPeriod)
}

// RegisterRenewalGauges adds a gauge for each of the certificate files with names.
func RegisterRenewalGauges(registry prometheus.Registerer, files keystore.Files, names ...string) {
	for _, name := range names {
		registry.MustRegister(prometheus.NewGaugeFunc(prometheus.GaugeOpts{
			Name: "chunkpay_certificate_renewal_due", Help: "1 if a certificate in the file is about to expire, or the file is unreadable.",
			ConstLabels: prometheus.Labels{"file": name + ".crt"},
		}, func() float64 {
			if certificates, err := files.ReadCertificates(name); err != nil || slices.ContainsFunc(certificates, IsRenewalDue) {
				return 1
			}
			return 0
		}))
	}
}
