package config

import (
	"bytes"
	"os"

	"github.com/novellastream/chunkpay/internal/base/reload"
)

// Follow returns the configuration in the directory of c, as its file changes. The callers share
// each result, and must not modify it.
func (c *Cluster) Follow() (*reload.Value[*Cluster], error) {
	// Each gateway process reads the file every second, and decoding it costs ten times as much as that.
	var decodedText []byte
	var decoded *Cluster
	return reload.New(func() (*Cluster, error) {
		text, err := os.ReadFile(c.ResolvePath(FileName))
		if err != nil {
			return nil, err
		}
		if decoded != nil && bytes.Equal(text, decodedText) {
			return decoded, nil
		}
		changed, err := decodeCluster(c.Directory, text)
		if err == nil {
			decodedText, decoded = text, changed
		}
		return changed, err
	})
}
