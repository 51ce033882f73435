package watch

import (
	"cmp"
	"crypto/ed25519"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"encoding/base64"
	"errors"
	"fmt"
	"net"
	"net/url"
	"os"
	"path/filepath"
	"strings"

	"github.com/novellastream/chunkpay/client"
)

// ParsePublisherKeys decodes keys as `chunkpay publish --json` prints them, separated by commas.
func ParsePublisherKeys(text string) (keys []ed25519.PublicKey, err error) {
	for part := range strings.SplitSeq(text, ",") {
		key, err := base64.StdEncoding.DecodeString(strings.TrimSpace(part))
		if err != nil || len(key) != ed25519.PublicKeySize {
			return nil, fmt.Errorf("publisher key %.60q is not the base64 of %d bytes", part, ed25519.PublicKeySize)
		}
		keys = append(keys, key)
	}
	return keys, nil
}

// NewClientConfig returns the Address, Directory and Dialer for the gateways behind
// gatewayURL. If authorityPEM is empty, the system's certificate authorities apply.
func NewClientConfig(gatewayURL string, authorityPEM []byte) (client.Config, error) {
	parsed, err := url.Parse(gatewayURL)
	if err != nil || parsed.Scheme != "https" || parsed.Host == "" {
		return client.Config{}, fmt.Errorf("gateway URL %q is not of the form https://HOST", gatewayURL)
	}
	tlsConfig := new(tls.Config)
	if len(authorityPEM) > 0 {
		if tlsConfig.RootCAs = x509.NewCertPool(); !tlsConfig.RootCAs.AppendCertsFromPEM(authorityPEM) {
			return client.Config{}, errors.New("the certificate authority is not a certificate in PEM")
		}
	}
	config := client.Config{Directory: client.FetchDirectory(strings.TrimSuffix(gatewayURL, "/"), tlsConfig), Dialer: &client.TLSDialer{TLS: tlsConfig}}
	// A URL with a path is not that of a gateway, and serves only the directory.
	if parsed.Path == "" || parsed.Path == "/" {
		config.Address = net.JoinHostPort(parsed.Hostname(), cmp.Or(parsed.Port(), "443"))
	}
	return config, nil
}

// CreateAccountDirectory returns the directory of an account's local files under
// parent. Its name is a hash, because an account name can hold any character. It returns the path also with an error.
func CreateAccountDirectory(parent, account string) (string, error) {
	digest := sha256.Sum256([]byte(account))
	directory := filepath.Join(parent, "viewers", fmt.Sprintf("%x", digest[:16]))
	return directory, os.MkdirAll(directory, 0o700)
}
