package manifest

import (
	"cmp"
	"strings"

	"github.com/novellastream/chunkpay/internal/base/codec"
)

// position is one byte of one file of a title.
type position struct {
	path   string
	offset int64
}

func (p *position) Transcode(c *codec.Codec) {
	c.String("path", &p.path, MaxPathLength)
	c.Int64(&p.offset)
}

// compare is a total order in which "segment9" precedes "segment10". Packagers
// number their segments, so in this order the pages of a track cover disjoint
// intervals and a lookup loads one page. With other names a lookup is still
// correct, and loads more pages.
func (p position) compare(other position) int {
	left, right := p.path, other.path
	if left == right {
		return cmp.Compare(p.offset, other.offset)
	}
	for left != "" && right != "" {
		leftLength, rightLength := measureToken(left), measureToken(right)
		// Digits are adjacent in ASCII, so ordering a run of digits against
		// another byte by its first digit keeps the order transitive.
		if isDigit(left[0]) && isDigit(right[0]) && leftLength != rightLength {
			return cmp.Compare(leftLength, rightLength)
		}
		if order := strings.Compare(left[:leftLength], right[:rightLength]); order != 0 {
			return order
		}
		left, right = left[leftLength:], right[rightLength:]
	}
	return cmp.Compare(len(left), len(right))
}

// measureToken returns the length of the run of digits that starts text, or 1.
func measureToken(text string) int {
	length := 0
	for length < len(text) && isDigit(text[length]) {
		length++
	}
	return max(length, 1)
}

func isDigit(character byte) bool { return '0' <= character && character <= '9' }
