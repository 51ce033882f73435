// Package stafflogin obtains a person's token from the staff's identity provider, and keeps it between commands.
package stafflogin

import (
	"errors"
	"fmt"
	"io/fs"
	"net/url"
	"os"
	"path/filepath"

	"github.com/novellastream/chunkpay/internal/base/durable"
	"github.com/novellastream/chunkpay/internal/config"
)

// findTokenPath returns a path of the user, because several people may share a cluster directory.
func findTokenPath(cluster *config.Cluster) (string, error) {
	directory, err := os.UserCacheDir()
	return filepath.Join(directory, "chunkpay", "logins", url.QueryEscape(cluster.ID)+".jwt"), err
}

// SaveToken stores the identity token of the user for cluster.
func SaveToken(cluster *config.Cluster, token string) error {
	path, err := findTokenPath(cluster)
	if err == nil {
		err = os.MkdirAll(filepath.Dir(path), 0o700)
	}
	if err != nil {
		return err
	}
	return durable.WriteSecret(path, []byte(token))
}

// LoadToken returns what SaveToken has stored.
func LoadToken(cluster *config.Cluster) (string, error) {
	path, err := findTokenPath(cluster)
	if err != nil {
		return "", err
	}
	token, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return "", fmt.Errorf("you are not logged in to the cluster in %s; run `chunkpay login`, or pass --admin-token", cluster.Directory)
	}
	return string(token), err
}

// RemoveToken removes what SaveToken has stored, if it exists.
func RemoveToken(cluster *config.Cluster) error {
	path, err := findTokenPath(cluster)
	if err != nil {
		return err
	}
	return os.RemoveAll(path)
}
