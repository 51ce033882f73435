//go:build !js

// A page parses the list itself, so that its module does not link encoding/json.

package seed

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"

	"github.com/novellastream/chunkpay/manifest"
)

const maxPremieresSize = 64 << 10

// ReadPremieres reads the list from origin, whose root is the directory of titles.
// An absent list is empty.
func ReadPremieres(ctx context.Context, origin manifest.Source) (premieres []Premiere, err error) {
	buffer := make([]byte, maxPremieresSize)
	size, err := origin.ReadRange(ctx, manifest.PremieresPath, 0, buffer)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	if err == nil {
		err = json.Unmarshal(buffer[:size], &premieres)
	}
	if err != nil {
		return nil, fmt.Errorf("read %s, of at most %d bytes: %w", manifest.PremieresPath, maxPremieresSize, err)
	}
	return premieres, nil
}
