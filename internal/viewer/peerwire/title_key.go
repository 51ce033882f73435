package peerwire

import (
	"crypto/rand"
	"fmt"

	"github.com/novellastream/chunkpay/protocol"
)

// GenerateTitleKeyPair returns a random KeyPair whose base point is generator, for one exchange.
//
// A ticket shows its title, and a title's name is public, so neither viewer can be the first to send one. They
// run SPEKE instead: two such key pairs derive the same SharedKey only if their generators are equal, and
// a public key looks the same for every title. A viewer that holds the generators of many titles can test
// only one of them with each public key that it sends.
func GenerateTitleKeyPair(generator protocol.TitleGenerator) (*KeyPair, error) {
	keyPair := new(KeyPair)
	rand.Read(keyPair.private[:])
	public, err := keyPair.multiplyPoint(generator)
	if err != nil {
		return nil, fmt.Errorf("title generator %x: %w", generator[:], err)
	}
	keyPair.Public = protocol.PeerKey(public)
	return keyPair, nil
}
