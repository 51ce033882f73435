package premiere

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"slices"

	"github.com/Eyevinn/mp4ff/mp4"

	"github.com/novellastream/chunkpay/internal/media/playlist"
)

// metadataBoxes are the MP4 boxes without samples that a packager writes outside the ranges of a playlist.
var metadataBoxes = []string{"ftyp", "moov", "styp", "sidx", "ssix", "mfra", "emsg", "prft", "free", "skip"}

// checkUnlistedRanges fails if the file at filePath may hold media outside the ranges that references
// list. The origin serves the whole file, and only a playlist shows that a range is encrypted.
func checkUnlistedRanges(filePath string, references []playlist.Reference) error {
	if slices.ContainsFunc(references, func(reference playlist.Reference) bool { return reference.Size == playlist.WholeFile }) {
		return nil
	}
	file, err := os.Open(filePath)
	if errors.Is(err, fs.ErrNotExist) {
		return nil // The URI names an advert, or another path of the title.
	} else if err != nil {
		return err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return err
	}
	slices.SortFunc(references, func(a, b playlist.Reference) int { return cmp.Compare(a.Offset, b.Offset) })
	var offset int64
	for _, next := range append(references, playlist.Reference{Offset: info.Size()}) {
		for end := min(next.Offset, info.Size()); offset < end; {
			header, err := mp4.DecodeHeader(io.NewSectionReader(file, offset, end-offset))
			if err != nil || header.Size == 0 || header.Size > uint64(end-offset) || !slices.Contains(metadataBoxes, header.Name) {
				return fmt.Errorf("no HLS playlist lists bytes %d to %d, and only those show whether every segment is encrypted", offset, end-1)
			}
			offset += int64(header.Size)
		}
		offset = max(offset, next.Offset+next.Size)
	}
	return nil
}
