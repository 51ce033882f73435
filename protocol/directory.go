package protocol

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"

	"github.com/novellastream/chunkpay/internal/codec"
)

// Paths that every gateway serves.
const (
	// ConnectPath is the path of the viewer WebSocket.
	ConnectPath = "/v1/connect"
	// DirectoryPath serves the Directory as JSON.
	DirectoryPath = "/v1/directory"
	// BinaryDirectoryPath serves the Directory in the encoding of its Code method,
	// for clients that link no JSON decoder.
	BinaryDirectoryPath = DirectoryPath + "?format=binary"
)

// Limits on the fields of a Directory.
const (
	MaxDirectoryGateways = 4096
	MaxDirectoryTitles   = 4096
	MaxAddressLength     = 262
)

// Directory maps titles to gateways. It is public and the same for all viewers,
// so a CDN can cache it.
type Directory struct {
	// Version is the version of the viewer protocol.
	Version uint16 `json:"version"`
	// Gateways holds the host:port of every gateway.
	Gateways []string `json:"gateways"`
	// Widths lists the titles whose audience is spread over more than one gateway.
	Widths []TitleWidth `json:"widths"`
}

// TitleWidth is the number of gateways that share the audience of Title.
type TitleWidth struct {
	Title string `json:"title"`
	Width uint16 `json:"width"`
}

// Code implements the binary encoding.
func (d *Directory) Code(c *codec.Codec) {
	c.Uint16(&d.Version)
	if d.Version != Version {
		c.Fail(fmt.Errorf("%w: directory has version %d, expected %d", codec.ErrInvalid, d.Version, Version))
	}
	for index := range codec.List(c, "gateways", &d.Gateways, MaxDirectoryGateways) {
		c.String("gateway address", &d.Gateways[index], MaxAddressLength)
	}
	for index := range codec.List(c, "widths", &d.Widths, MaxDirectoryTitles) {
		c.String("title", &d.Widths[index].Title, MaxTitleLength)
		c.Uint16(&d.Widths[index].Width)
	}
}

// FindWidth returns the number of gateways that share title, at least 1.
func (d *Directory) FindWidth(title string) int {
	for _, entry := range d.Widths {
		if entry.Title == title {
			return max(1, int(entry.Width))
		}
	}
	return 1
}

// RankGateways returns all gateway addresses by descending rendezvous score for
// title. Adding or removing a gateway keeps the order of the others.
func (d *Directory) RankGateways(title string) []string {
	type scoredGateway struct {
		score   uint64
		address string
	}
	titleHash := hashString(title)
	scored := make([]scoredGateway, len(d.Gateways))
	for index, address := range d.Gateways {
		scored[index] = scoredGateway{mixBits(titleHash ^ mixBits(hashString(address))), address}
	}
	slices.SortFunc(scored, func(a, b scoredGateway) int { return cmp.Compare(b.score, a.score) })
	ranked := make([]string, len(scored))
	for index, gateway := range scored {
		ranked[index] = gateway.address
	}
	return ranked
}

// OrderGateways returns all gateway addresses in the order in which a viewer of
// title tries them. The first is drawn from the title's top k, where k is its
// width, and k doubles for each later one. Viewers with different seeds spread
// evenly; a viewer that keeps its seed returns to the same gateway.
func (d *Directory) OrderGateways(title string, seed uint64) []string {
	order := d.RankGateways(title)
	random := rand.New(rand.NewPCG(seed, hashString(title)))
	width := d.FindWidth(title)
	for index := range order {
		width = min(width, len(order))
		drawn := index + random.IntN(width-index)
		order[index], order[drawn] = order[drawn], order[index]
		width *= 2
	}
	return order
}

// hashString is 64-bit FNV-1a.
func hashString(text string) uint64 {
	hash := uint64(0xcbf29ce484222325)
	for index := range len(text) {
		hash = (hash ^ uint64(text[index])) * 0x100000001b3
	}
	return hash
}

// mixBits is the finalizer of SplitMix64. FNV alone leaves the scores of
// similar addresses correlated.
func mixBits(value uint64) uint64 {
	value = (value ^ value>>30) * 0xbf58476d1ce4e5b9
	value = (value ^ value>>27) * 0x94d049bb133111eb
	return value ^ value>>31
}
