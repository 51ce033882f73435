// Package spreadsheet reads CSV text as spreadsheets save it.
package spreadsheet

import (
	"io"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

// DecodeText returns a file as a spreadsheet saves it in UTF-8, without a byte order mark, and
// with each line ending in a line feed.
func DecodeText(input io.Reader) io.Reader {
	return transform.NewReader(input, transform.Chain(unicode.BOMOverride(transform.Nop), &lineEndTransformer{}))
}

// lineEndTransformer replaces CRLF, and a carriage return alone, by a line feed. Excel's format
// "CSV (Macintosh)" ends rows with a carriage return, and may have line feeds in its cells.
type lineEndTransformer struct{ followsCarriageReturn bool }

func (t *lineEndTransformer) Reset() { t.followsCarriageReturn = false }

func (t *lineEndTransformer) Transform(destination, source []byte, _ bool) (writtenSize, readSize int, err error) {
	for index, character := range source {
		if writtenSize == len(destination) {
			return writtenSize, index, transform.ErrShortDst
		}
		endsPair := character == '\n' && t.followsCarriageReturn
		if t.followsCarriageReturn = character == '\r'; t.followsCarriageReturn {
			character = '\n'
		}
		if !endsPair {
			destination[writtenSize] = character
			writtenSize++
		}
	}
	return writtenSize, len(source), nil
}
