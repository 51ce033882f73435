package bundle

import (
	"archive/tar"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/klauspost/compress/gzip"

	"github.com/novellastream/chunkpay/internal/base/durable"
	"github.com/novellastream/chunkpay/internal/config"
	"github.com/novellastream/chunkpay/internal/config/keystore"
)

const maxNameSize = 64

// Reader is a bundle whose first entry has been read.
type Reader struct {
	// Node is the node that the bundle is for.
	Node config.Identity

	decompressor io.Reader
	entries      *tar.Reader
}

// NewReader reads the start of a bundle.
func NewReader(input io.Reader) (*Reader, error) {
	notBundle := errors.New("the input is not the output of `chunkpay bundle`")
	decompressor, err := gzip.NewReader(input)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", notBundle, err)
	}
	r := &Reader{decompressor: decompressor, entries: tar.NewReader(decompressor)}
	if header, err := r.entries.Next(); err != nil || header.Name != nameEntry {
		return nil, notBundle
	}
	name, err := io.ReadAll(io.LimitReader(r.entries, maxNameSize))
	if err == nil {
		r.Node, err = ParseName(string(name))
	}
	return r, err
}

// Install puts the files into a cluster directory, and replaces earlier versions
// of them, but never a data directory. It changes nothing unless the bundle is
// intact and suits the directory. The files get the owner of the directory.
func (r *Reader) Install(directory string) error {
	if err := durable.MakeDirectory(directory); err != nil {
		return err
	}
	staging, err := os.MkdirTemp(directory, ".join-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(staging)
	names, err := r.extractFiles(staging)
	if err != nil {
		return fmt.Errorf("read the bundle: %w", err)
	}
	if slices.Contains(names, backupEnvironmentName) {
		if err := keepOperatorVariables(directory, staging); err != nil {
			return err
		}
	}
	if err := errors.Join(r.checkDirectory(directory, staging), copyOwner(directory, staging)); err != nil {
		return err
	}
	// The data directory moves as a whole, and only to a host that has none.
	dataPath, nameCount := formatDataPath(r.Node), len(names)
	names = slices.DeleteFunc(names, func(name string) bool { return strings.HasPrefix(name, dataPath+"/") })
	if entries, _ := os.ReadDir(filepath.Join(directory, dataPath)); len(names) < nameCount && len(entries) == 0 {
		_ = os.Remove(filepath.Join(directory, dataPath)) // If it remains, the move fails.
		names = append(names, dataPath)
	}
	for _, name := range names {
		if err := moveFile(staging, directory, name); err != nil {
			return err
		}
	}
	if r.Node.Role == config.RoleOrigin {
		return removeRetiredKeys(directory, names)
	}
	return nil
}

// keepOperatorVariables adds the lines of the installed backupEnvironmentName, apart from the token, to the staged one.
func keepOperatorVariables(directory, staging string) error {
	installed, err := os.ReadFile(filepath.Join(directory, backupEnvironmentName))
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	path := filepath.Join(staging, backupEnvironmentName)
	merged, stagedErr := os.ReadFile(path)
	if err := errors.Join(err, stagedErr); err != nil {
		return err
	}
	for line := range strings.Lines(string(installed)) {
		if name, _, _ := strings.Cut(line, "="); strings.TrimSpace(name) != backupTokenVariable {
			merged = append(merged, line...)
		}
	}
	return durable.WriteSecret(path, merged)
}

// removeRetiredKeys deletes the entitlement keys in directory that installedNames lacks.
func removeRetiredKeys(directory string, installedNames []string) (err error) {
	names, _ := fs.Glob(os.DirFS(directory), entitlementKeyPattern) // The pattern is valid.
	for _, name := range names {
		if !slices.Contains(installedNames, name) {
			err = errors.Join(err, os.Remove(filepath.Join(directory, name)))
		}
	}
	return errors.Join(err, durable.SyncDirectory(filepath.Join(directory, keystore.DirectoryName)))
}

func (r *Reader) extractFiles(staging string) (names []string, err error) {
	for {
		header, err := r.entries.Next()
		if errors.Is(err, io.EOF) {
			// The checksum follows the last entry.
			_, err = io.Copy(io.Discard, r.decompressor)
			return names, err
		} else if err != nil {
			return nil, err
		}
		name, err := filepath.Localize(header.Name)
		if err != nil || header.Typeflag != tar.TypeReg {
			return nil, fmt.Errorf("entry %q is not a file inside the cluster directory", header.Name)
		}
		target := filepath.Join(staging, name)
		if err := durable.MakeDirectory(filepath.Dir(target)); err != nil {
			return nil, err
		}
		if err := durable.ReplaceFile(target, func(output io.Writer) error {
			_, err := io.Copy(output, r.entries)
			return err
		}); err != nil {
			return nil, err
		}
		names = append(names, header.Name)
	}
}

// checkDirectory refuses to mix two clusters, a public role with privileged keys, and unusable certificates.
func (r *Reader) checkDirectory(directory, staging string) error {
	incoming, err := config.Load(staging)
	if err != nil {
		return err
	}
	if installed, err := config.Load(directory); err == nil && installed.ID != incoming.ID {
		return fmt.Errorf("%s belongs to cluster %s, but the bundle to cluster %s", directory, installed.ID, incoming.ID)
	}
	if err := r.checkRestoredDisk(directory, incoming); err != nil {
		return err
	}
	if names := listPrivilegedKeys(directory); isPublic(r.Node.Role) && len(names) > 0 {
		return fmt.Errorf("%s holds %s, which the %s must not read; choose another --dir", directory, strings.Join(names, ", "), r.Node.Role)
	}
	return checkCertificates(incoming, r.Node)
}

// checkRestoredDisk refuses to ignore the disk of a restore for one from before it.
func (r *Reader) checkRestoredDisk(directory string, incoming *config.Cluster) error {
	installed, err := config.Load(directory)
	installedPath := filepath.Join(directory, formatDataPath(r.Node))
	installedFiles, _ := os.ReadDir(installedPath)
	incomingFiles, _ := os.ReadDir(incoming.ResolvePath(formatDataPath(r.Node)))
	if err == nil && installed.Restore != incoming.Restore && len(installedFiles) > 0 && len(incomingFiles) > 0 {
		return fmt.Errorf("the bundle has the disk of restore %v, but %s belongs to restore %v; stop the broker, move that directory away, and repeat this",
			incoming.Restore, installedPath, installed.Restore)
	}
	return nil
}

// moveFile moves name from staging to directory, with the parents that directory lacks.
func moveFile(staging, directory, name string) error {
	target := filepath.Join(directory, name)
	if _, err := os.Stat(filepath.Dir(target)); errors.Is(err, fs.ErrNotExist) {
		if err := errors.Join(durable.MakeDirectory(filepath.Dir(target)), copyOwner(directory, filepath.Dir(target))); err != nil {
			return err
		}
	}
	if err := os.Rename(filepath.Join(staging, name), target); err != nil {
		return err
	}
	return durable.SyncDirectory(filepath.Dir(target))
}
