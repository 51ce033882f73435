package peerwire

import "github.com/novellastream/chunkpay/manifest"

// trackStride exceeds the index of every chunk.
const trackStride = manifest.MaxTrackPages * manifest.PageLength

// EncodeIndex returns the Index by which a Request and its answer name the chunk id.
func EncodeIndex(id manifest.ChunkID) uint32 { return uint32(id.Track)*trackStride + id.Index }

// DecodeIndex is the inverse of EncodeIndex. The result may be outside the title.
func DecodeIndex(index uint32) manifest.ChunkID {
	return manifest.ChunkID{Track: uint16(index / trackStride), Index: index % trackStride}
}
