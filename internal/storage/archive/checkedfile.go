package archive

import (
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"os"
	"path/filepath"

	"github.com/zeebo/xxh3"

	"github.com/novellastream/chunkpay/internal/base/durable"
	"github.com/novellastream/chunkpay/internal/ledger"
)

const formatVersion = 2

// envelope is the format of the archive's JSON files.
type envelope struct {
	Version  int             `json:"version"`
	Checksum uint64          `json:"checksum,string"`
	Content  json.RawMessage `json:"content"`
}

func writeCheckedFile(path string, content any) error {
	data, err := json.Marshal(content)
	if err != nil {
		return err
	}
	return writeBytes(path, formatEnvelope(xxh3.Hash(data), data))
}

func formatEnvelope(checksum uint64, content []byte) []byte {
	return fmt.Appendf(nil, `{"version":%d,"checksum":"%d","content":%s}`+"\n", formatVersion, checksum, content)
}

func readCheckedFile(path string, content any) error {
	var file envelope
	data, err := os.ReadFile(path)
	if err == nil {
		err = json.Unmarshal(data, &file)
	}
	switch {
	case err != nil:
		return err
	case file.Version != formatVersion:
		return fmt.Errorf("%w: version is %d, expected %d", ledger.ErrUnsupportedVersion, file.Version, formatVersion)
	case !bytes.HasPrefix(data, formatEnvelope(file.Checksum, file.Content)):
		return fmt.Errorf("the JSON envelope of %s has been reformatted or has extra fields", path)
	case file.Checksum != xxh3.Hash(file.Content):
		return fmt.Errorf("checksum is %d, expected %d", xxh3.Hash(file.Content), file.Checksum)
	}
	return json.Unmarshal(file.Content, content)
}

// writeFile is durable.ReplaceFile, and creates the directory of path.
func writeFile(path string, write func(io.Writer) error) error {
	if err := durable.MakeDirectory(filepath.Dir(path)); err != nil {
		return err
	}
	return durable.ReplaceFile(path, write)
}

func writeBytes(path string, data []byte) error {
	return writeFile(path, func(output io.Writer) error {
		_, err := output.Write(data)
		return err
	})
}
