package authority

import (
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"io/fs"
	"os"

	"github.com/novellastream/chunkpay/internal/config"
	"github.com/novellastream/chunkpay/internal/config/keystore"
)

// BackupCredentialName is the file in the key directory of a backup's host that has the result of IssueBackupCredential.
const BackupCredentialName = "backup.key"

// IssueBackupCredential returns, in PEM, a new key and the certificate with which the backup serves events to brokers.
// Like the backup's token, it is issued for each bundle, so it needs no renewal of its own. It authenticates no client.
func IssueBackupCredential(cluster *config.Cluster) ([]byte, error) {
	authority, authorityKey, err := loadIssuingAuthority(cluster)
	if err != nil {
		return nil, fmt.Errorf("[events] needs a certificate for the backup: %w", err)
	}
	template := newLeafTemplate(string(config.RoleBackup), []string{config.BackupServerName})
	key, certificate, err := createCertificate(certificateLifetime, template, authority, authorityKey)
	if err != nil {
		return nil, err
	}
	encodedKey, err := x509.MarshalPKCS8PrivateKey(key)
	credential := pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: encodedKey})
	return append(credential, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificate.Raw})...), err
}

// LoadBackupCertificate returns the certificate from the backup's bundle. In the operator's directory, it issues one.
func LoadBackupCertificate(cluster *config.Cluster) (tls.Certificate, error) {
	files := cluster.KeyFiles()
	var credential []byte
	_, err := os.Stat(files.ResolvePath(keystore.AuthorityName + ".key"))
	if err == nil {
		credential, err = IssueBackupCredential(cluster)
	} else if credential, err = os.ReadFile(files.ResolvePath(BackupCredentialName)); errors.Is(err, fs.ErrNotExist) {
		err = fmt.Errorf("[events] needs a certificate, so send the backup its bundle again: %w", err)
	}
	if err != nil {
		return tls.Certificate{}, err
	}
	return tls.X509KeyPair(credential, credential)
}
