package clustertest

import (
	"archive/zip"
	"bytes"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"github.com/klauspost/compress/zstd"

	"github.com/novellastream/chunkpay/internal/cluster"
	"github.com/novellastream/chunkpay/internal/config"
	"github.com/novellastream/chunkpay/internal/config/authority"
)

// UseStoredDirectory returns options with which the current binary starts on the cluster directory
// that an earlier release has left, as after a full stop. The file at path is a zip archive of that
// directory, compressed as a whole with zstd because the replicas' files are nearly equal.
//
// Certificates expire and ports may be in use, so the cluster gets new ones. Every other file is as stored.
// The stored keys were generated for the fixture and protect nothing.
func UseStoredDirectory(path string, gatewayCount int) cluster.Options {
	initialize := func(settings *config.Cluster, directory string) error {
		if err := authority.CreateCluster(settings, directory); err != nil {
			return err
		}
		if err := extractArchive(path, directory); err != nil {
			return err
		}
		return replaceAddresses(directory, settings)
	}
	return cluster.Options{GatewayCount: gatewayCount, Initialize: initialize}
}

func extractArchive(path, directory string) error {
	compressed, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	data, err := zstd.DecodeTo(nil, compressed)
	if err != nil {
		return err
	}
	files, err := zip.NewReader(bytes.NewReader(data), int64(len(data)))
	if err != nil {
		return err
	}
	return CopyFiles(directory, files, ".")
}

// CopyFiles copies the files under root in source to the same paths in directory, with mode 0600.
func CopyFiles(directory string, source fs.FS, root string) error {
	return fs.WalkDir(source, root, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		data, err := fs.ReadFile(source, path)
		if err != nil {
			return err
		}
		target := filepath.Join(directory, path)
		return errors.Join(os.MkdirAll(filepath.Dir(target), 0o700), os.WriteFile(target, data, 0o600))
	})
}

// replaceAddresses gives the configuration file in directory the addresses of reserved. It edits
// the text, so that the file keeps the format of the release that wrote it.
func replaceAddresses(directory string, reserved *config.Cluster) error {
	stored, err := config.Load(directory)
	if err != nil {
		return err
	}
	var replacements []string
	reservedAddresses := listAddresses(reserved)
	for index, address := range listAddresses(stored) {
		replacements = append(replacements, strconv.Quote(address), strconv.Quote(reservedAddresses[index]))
	}
	path := filepath.Join(directory, config.FileName)
	text, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	return os.WriteFile(path, []byte(strings.NewReplacer(replacements...).Replace(string(text))), 0o600)
}

func listAddresses(settings *config.Cluster) []string {
	addresses := []string{settings.Origin.Address}
	for _, node := range slices.Concat(settings.Brokers, settings.Gateways) {
		addresses = append(addresses, node.Address, node.AdminAddress)
	}
	return addresses
}
