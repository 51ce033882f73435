package manifest

import (
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"strconv"
	"strings"

	"github.com/novellastream/chunkpay/internal/base/codec"
)

// A cache may hold an earlier manifest of a title than the CDN does, and a stale edge may answer with one. So a
// manifest has a signed number, by which a viewer orders two of them. It is in the last track, a label with the name
// "publication:NUMBER:ID", which release 0.5.0 ignores.
//
// Viewers exchange chunks only if their IDs are equal, so the number must not change the ID. The label therefore
// holds the ID that the manifest would have without it.
const (
	publicationLabelPrefix = "publication:"
	// publicationNumberBits keeps each number exact in JavaScript.
	publicationNumberBits = 52
)

// publication is the content of the label.
type publication struct {
	number uint64
	id     Hash
}

// PublicationNumber returns a number that is higher for a later publication of the title.
// It is 0 for a manifest that has none, as those of release 0.5.0 and earlier.
func (t *Title) PublicationNumber() uint64 { return t.publication.number }

// ReadPublicationNumber returns the number in a root file, or 0 if it has none or is no root file.
// It checks no signature, since it serves a publisher, whose key may have changed.
func ReadPublicationNumber(data []byte) uint64 {
	decoded := new(root)
	if len(data) < headerSize+ed25519.SignatureSize {
		return 0
	}
	if codec.Decode(data[headerSize:len(data)-ed25519.SignatureSize], decoded) != nil {
		return 0
	}
	label, _ := decoded.cutPublication()
	return label.number
}

// SetPublicationNumber makes Finish sign number, which should exceed that of every earlier manifest of the title.
// It needs one of the MaxTracks tracks, and a free auxiliary track.
func (b *Builder) SetPublicationNumber(number uint64) { b.publicationNumber = number }

// addPublicationLabel follows the last finishTrack of the title's own tracks.
func (b *Builder) addPublicationLabel(privateKey ed25519.PrivateKey) error {
	if b.publicationNumber >= 1<<publicationNumberBits {
		return fmt.Errorf("publication number %d has more than %d bits", b.publicationNumber, publicationNumberBits)
	}
	if b.labelChunk == nil {
		return errors.New("a publication number needs a free auxiliary track, whose first chunk its label repeats")
	}
	id := sha256.Sum256(b.root.sign(privateKey))
	name := publicationLabelPrefix + strconv.FormatUint(b.publicationNumber, 10) + ":" + hex.EncodeToString(id[:])
	if err := b.StartTrack(name, Auxiliary, false); err != nil {
		return err
	}
	if err := b.AddChunk(*b.labelChunk); err != nil {
		return err
	}
	return b.finishTrack()
}

// cutPublication removes the label from r, so that equal IDs mean equal tracks, and returns its content.
func (r *root) cutPublication() (label publication, found bool) {
	// The label repeats a chunk of another track.
	if len(r.tracks) < 2 {
		return publication{}, false
	}
	last := r.tracks[len(r.tracks)-1]
	text, isLabel := strings.CutPrefix(last.Name, publicationLabelPrefix)
	numberText, idText, _ := strings.Cut(text, ":")
	number, numberErr := strconv.ParseUint(numberText, 10, publicationNumberBits)
	id, idErr := hex.DecodeString(idText)
	if !isLabel || last.Kind != Auxiliary || numberErr != nil || idErr != nil || len(id) != len(Hash{}) {
		return publication{}, false
	}
	r.tracks = r.tracks[:len(r.tracks)-1]
	return publication{number, Hash(id)}, true
}
