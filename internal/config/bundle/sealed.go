package bundle

import (
	"archive/tar"
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/novellastream/chunkpay/internal/base/durable"
	"github.com/novellastream/chunkpay/internal/config"
	"github.com/novellastream/chunkpay/internal/config/keystore"
)

// No host but the operator's has all keys, so that machine packs them for the bucket. It
// remembers a digest of what it has uploaded, by which `status` notices a later change.
const sealedDigestName = "uploaded-keys.sha256"

// listSealedPaths returns the configuration and every key of cluster.
func listSealedPaths(cluster *config.Cluster) []string {
	files := os.DirFS(cluster.Directory)
	var paths []string
	patterns := append(listPatterns(cluster, config.Identity{Role: config.RoleGateway}), keystore.DirectoryName+"/[^.]*")
	if cluster.Staff != nil {
		patterns = appendLocalFiles(patterns, cluster.Staff.JWKS)
	}
	for _, pattern := range patterns {
		matches, _ := fs.Glob(files, pattern) // An invalid pattern matches nothing.
		paths = append(paths, matches...)
	}
	slices.Sort(paths)
	return slices.DeleteFunc(slices.Compact(paths), func(name string) bool {
		info, err := fs.Stat(files, name)
		return err == nil && info.IsDir()
	})
}

// PackKeys returns the configuration and every key of cluster as a tar file, and their digest for RecordUpload.
func PackKeys(cluster *config.Cluster) (content []byte, digest string, err error) {
	_, ledgerErr := cluster.LoadLedgerKeys()
	_, accountErr := cluster.LoadAccountKey()
	if err := errors.Join(ledgerErr, accountErr); err != nil {
		return nil, "", err
	}
	var output bytes.Buffer
	writer := tar.NewWriter(&output)
	for _, name := range listSealedPaths(cluster) {
		if err := writeFile(writer, cluster, name); err != nil {
			return nil, "", err
		}
	}
	digest, err = hashSealedFiles(cluster)
	err = errors.Join(err, writer.Close())
	return output.Bytes(), digest, err
}

func hashSealedFiles(cluster *config.Cluster) (string, error) {
	hasher := sha256.New()
	for _, name := range listSealedPaths(cluster) {
		content, err := os.ReadFile(cluster.ResolvePath(name))
		if err != nil {
			return "", err
		}
		fmt.Fprintf(hasher, "%q %x\n", name, sha256.Sum256(content))
	}
	return fmt.Sprintf("%x", hasher.Sum(nil)), nil
}

// RecordUpload remembers that the bucket has the files with digest.
func RecordUpload(cluster *config.Cluster, digest string) error {
	return durable.WriteFile(cluster.ResolvePath(sealedDigestName), []byte(digest+"\n"))
}

// CheckUpload returns an error if the cluster directory can upload its keys, and has not uploaded the current ones.
func CheckUpload(cluster *config.Cluster) error {
	if !cluster.HasBucketKey(keystore.SealName) {
		return nil
	}
	recorded, err := os.ReadFile(cluster.ResolvePath(sealedDigestName))
	if errors.Is(err, fs.ErrNotExist) {
		return errors.New("they have not been uploaded from this directory")
	}
	digest, hashErr := hashSealedFiles(cluster)
	if err = errors.Join(err, hashErr); err == nil && digest != strings.TrimSpace(string(recorded)) {
		return fmt.Errorf("%s or a key has changed since the last upload", config.FileName)
	}
	return err
}

// UnpackKeys creates the cluster directory from a result of PackKeys. It refuses a directory that has a cluster.
func UnpackKeys(content []byte, directory string) error {
	if _, err := os.Stat(filepath.Join(directory, config.FileName)); !errors.Is(err, fs.ErrNotExist) {
		return errors.Join(err, fmt.Errorf("%s has a %s already; choose another --dir", directory, config.FileName))
	}
	if entries, _ := os.ReadDir(filepath.Join(directory, keystore.DirectoryName)); len(entries) > 0 {
		return fmt.Errorf("%s has keys already; choose another --dir", directory)
	}
	if err := durable.MakeDirectory(directory); err != nil {
		return err
	}
	input := bytes.NewReader(content)
	if _, err := (&Reader{decompressor: input, entries: tar.NewReader(input)}).extractFiles(directory); err != nil {
		return err
	}
	cluster, err := config.Load(directory)
	if err != nil {
		return err
	}
	digest, err := hashSealedFiles(cluster)
	if err != nil {
		return err
	}
	return RecordUpload(cluster, digest)
}
