package bundle

import (
	"archive/tar"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path"
	"slices"
	"strings"
	"time"

	"github.com/klauspost/compress/gzip"

	"github.com/novellastream/chunkpay/internal/base/durable"
	"github.com/novellastream/chunkpay/internal/config"
	"github.com/novellastream/chunkpay/internal/config/auth"
	"github.com/novellastream/chunkpay/internal/config/authority"
	"github.com/novellastream/chunkpay/internal/config/keystore"
)

// A bundle is a tar file in gzip. Its first entry, nameEntry, holds the name of the
// node, and the others are files of a cluster directory.
const (
	nameEntry = "chunkpay-bundle-1"
	// backupTokenLifetime matches that of node certificates.
	backupTokenLifetime = 825 * 24 * time.Hour
)

func formatDataPath(node config.Identity) string { return path.Join("data", node.String()) }

// Write writes the bundle of node. That of a broker includes its data directory,
// if the cluster directory has one, as it does after `init` and `restore`.
func Write(output io.Writer, cluster *config.Cluster, node config.Identity) error {
	paths, err := listPaths(cluster, node)
	if err == nil {
		err = checkCertificates(cluster, node)
	}
	if err != nil {
		return err
	}
	compressor, _ := gzip.NewWriterLevel(output, gzip.BestSpeed) // The level is valid.
	writer := tar.NewWriter(compressor)
	name := string(node.Role)
	if node.ID != 0 {
		name = node.String()
	}
	err = writeText(writer, nameEntry, name)
	if node.Role == config.RoleBackup {
		err = errors.Join(err, writeBackupToken(writer, cluster), writeBackupCredential(writer, cluster))
	}
	for index := 0; err == nil && index < len(paths); index++ {
		err = writeFile(writer, cluster, paths[index])
	}
	if err != nil {
		return err
	}
	return errors.Join(writer.Close(), compressor.Close())
}

func listPaths(cluster *config.Cluster, node config.Identity) (paths []string, err error) {
	if node.Role == config.RoleBroker || node.Role == config.RoleGateway {
		if _, err := cluster.FindNode(node); err != nil {
			return nil, err
		}
	}
	files := os.DirFS(cluster.Directory)
	for _, pattern := range listPatterns(cluster, node) {
		matches, err := fs.Glob(files, pattern)
		if pattern == entitlementKeyPattern {
			// A deleted ledger key is retired, although its public part may remain.
			matches = slices.DeleteFunc(matches, func(name string) bool {
				_, err := fs.Stat(files, strings.TrimSuffix(name, ".pub")+".key")
				return errors.Is(err, fs.ErrNotExist)
			})
		}
		if len(matches) == 0 {
			return nil, errors.Join(fmt.Errorf("%s lacks %s, which the %s needs", cluster.Directory, pattern, node.Role), err)
		}
		paths = append(paths, matches...)
	}
	if _, err := fs.Stat(files, formatDataPath(node)); errors.Is(err, fs.ErrNotExist) {
		return paths, nil
	}
	if err := config.CheckRestoreFinished(cluster.ResolvePath(formatDataPath(node))); err != nil {
		return nil, err
	}
	err = fs.WalkDir(files, formatDataPath(node), func(name string, entry fs.DirEntry, err error) error {
		if err == nil && !entry.IsDir() {
			paths = append(paths, name)
		}
		return err
	})
	return paths, err
}

func writeBackupToken(writer *tar.Writer, cluster *config.Cluster) error {
	issuer, err := cluster.LoadAdminIssuer()
	if err != nil {
		return err
	}
	token, err := issuer.IssueToken("backup", backupTokenLifetime, auth.Claims{Roles: []auth.Role{auth.RoleBackup}})
	if err != nil {
		return err
	}
	return writeText(writer, backupEnvironmentName, backupTokenVariable+"="+token+"\n")
}

// writeBackupCredential writes nothing unless the backup serves events.
func writeBackupCredential(writer *tar.Writer, cluster *config.Cluster) error {
	if cluster.Events.Address == "" {
		return nil
	}
	credential, err := authority.IssueBackupCredential(cluster)
	if err != nil {
		return err
	}
	return writeText(writer, path.Join(keystore.DirectoryName, authority.BackupCredentialName), string(credential))
}

func writeText(writer *tar.Writer, name, text string) error {
	if err := writer.WriteHeader(&tar.Header{Name: name, Mode: 0o600, Size: int64(len(text))}); err != nil {
		return err
	}
	_, err := io.WriteString(writer, text)
	return err
}

func writeFile(writer *tar.Writer, cluster *config.Cluster, name string) error {
	if path.Dir(name) == keystore.DirectoryName && path.Ext(name) == ".key" {
		content, isExtended, err := keystore.ReadKeyForCopy(cluster.ResolvePath(name))
		if err != nil {
			return err
		}
		// Later damage of the source must not get a valid checksum. A read-only directory keeps its file.
		if isExtended && durable.WriteSecret(cluster.ResolvePath(name), content) == nil {
			if err := copyOwner(cluster.Directory, cluster.ResolvePath(name)); err != nil {
				return err
			}
		}
		return writeText(writer, name, string(content))
	}
	file, err := os.Open(cluster.ResolvePath(name))
	if err != nil {
		return err
	}
	defer file.Close()
	info, err := file.Stat()
	if err == nil {
		err = writer.WriteHeader(&tar.Header{Name: name, Mode: 0o600, Size: info.Size(), ModTime: info.ModTime()})
	}
	if err == nil {
		_, err = io.Copy(writer, file)
	}
	return err
}
