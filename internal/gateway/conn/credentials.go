package conn

import (
	"crypto/hmac"
	"crypto/sha256"
	"crypto/tls"
	"encoding/binary"
	"slices"
	"sync/atomic"
	"time"

	"github.com/novellastream/chunkpay/internal/config"
	"github.com/novellastream/chunkpay/internal/gateway/tlsrecord"
)

// ticketKeyPeriod is the time for which one key encrypts new session tickets.
const ticketKeyPeriod = 12 * time.Hour

// credentials holds the TLS keys that the gateway shows to viewers.
type credentials struct {
	tls          *tls.Config
	cluster      *config.Cluster
	ticketSecret []byte
	certificate  atomic.Pointer[tls.Certificate]
}

func loadCredentials(cluster *config.Cluster, ticketSecret []byte) (*credentials, error) {
	c := &credentials{cluster: cluster, ticketSecret: ticketSecret}
	c.tls = &tls.Config{
		// Old TVs, and nginx by default, offer only TLS 1.2. The list applies only to them.
		MinVersion: tls.VersionTLS12,
		CipherSuites: []uint16{
			tls.TLS_ECDHE_ECDSA_WITH_AES_128_GCM_SHA256, tls.TLS_ECDHE_RSA_WITH_AES_128_GCM_SHA256,
			tls.TLS_ECDHE_ECDSA_WITH_AES_256_GCM_SHA384, tls.TLS_ECDHE_RSA_WITH_AES_256_GCM_SHA384,
			tls.TLS_ECDHE_ECDSA_WITH_CHACHA20_POLY1305_SHA256, tls.TLS_ECDHE_RSA_WITH_CHACHA20_POLY1305_SHA256,
		},
		NextProtos:     []string{"http/1.1"},
		GetCertificate: func(*tls.ClientHelloInfo) (*tls.Certificate, error) { return c.certificate.Load(), nil },
		// This runs between reading the ClientHello and computing the key exchange.
		GetConfigForClient: func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
			socket := tlsrecord.FindSocket(hello).(*acceptedConn)
			if !slices.Contains(hello.SupportedVersions, tls.VersionTLS13) {
				socket.stopPolling()
			}
			socket.acquirePermit()
			return nil, nil
		},
		// The handshake is useful only when complete, so small records gain nothing.
		DynamicRecordSizingDisabled: true,
	}
	return c, c.refresh()
}

// refresh rotates the ticket keys and reads the certificate again. After an error,
// the previous certificate stays in use.
func (c *credentials) refresh() error {
	c.tls.SetSessionTicketKeys(deriveTicketKeys(c.ticketSecret, time.Now()))
	certificate, err := c.cluster.LoadPublicCertificate()
	if err == nil {
		c.certificate.Store(&certificate)
	}
	return err
}

// deriveTicketKeys returns the TLS session ticket keys for the time now; the first
// encrypts. Gateways that share secret resume each other's sessions without
// coordination. A ticket stays valid for 24 to 36 hours, and the key of the next
// period is accepted in case another gateway's clock runs ahead.
func deriveTicketKeys(secret []byte, now time.Time) [][32]byte {
	period := now.Unix() / int64(ticketKeyPeriod/time.Second)
	var keys [][32]byte
	for _, offset := range []int64{0, -1, -2, 1} {
		mac := hmac.New(sha256.New, secret)
		mac.Write(binary.LittleEndian.AppendUint64(nil, uint64(period+offset)))
		keys = append(keys, [32]byte(mac.Sum(nil)))
	}
	return keys
}
