package health

import (
	"crypto/x509"
	"fmt"
	"slices"
	"time"

	"github.com/novellastream/chunkpay/internal/rpc/mtls"
)

// checkCertificates covers each chain that a probe has seen, and the public certificate
// of each gateway host, of which the pool's address shows only one.
func (r *Report) checkCertificates(o *observation) {
	var expiring failures
	for _, node := range o.listProbes() {
		if index := slices.IndexFunc(node.certificates, mtls.IsRenewalDue); index >= 0 {
			certificate := node.certificates[index]
			expiring.add(node.name, fmt.Sprintf("%q is valid until %s", certificate.Subject.CommonName, certificate.NotAfter.Format(time.RFC3339)))
		} else if dueCount, _ := node.metrics.sumValues("chunkpay_certificate_renewal_due"); dueCount > 0 {
			expiring.add(node.name, "keys/public.crt or keys/ca.crt")
		}
	}
	if o.pool != nil && len(o.pool.certificates) > 0 && o.pool.certificates[0].PublicKeyAlgorithm == x509.RSA || hasRSAGateway(o) {
		r.addComponent(roleHeadroom, "certificate", "", Warning, "the public certificate is RSA; with ECDSA P-256, each full handshake takes about 1.4 ms less CPU time")
	}
	expiring.report(r, Warning, "A certificate of %s is about to expire.",
		"Replace keys/public.*, or run `chunkpay renew-certificate` or `chunkpay rotate-authority`. Then run `bundle` and `join` for each host.")
}

func hasRSAGateway(o *observation) bool {
	count, _ := mergeScrapes(o.gateways).sumValues("chunkpay_gateway_certificate_is_rsa")
	return count > 0
}
