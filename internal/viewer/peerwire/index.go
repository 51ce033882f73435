package peerwire

import "github.com/novellastream/chunkpay/manifest"

// trackStride exceeds the index of every chunk.
const trackStride = manifest.MaxTrackPages * manifest.PageLength

// EncodeIndex returns the Index by which a Request and its answer name the chunk
// id, on a pair of pairTrack. A chunk of another track gets a value beyond every
// track's end, so an uploader that serves only pairTrack answers NotHeld.
func EncodeIndex(pairTrack uint16, id manifest.ChunkID) uint32 {
	if id.Track == pairTrack {
		return id.Index
	}
	return (uint32(id.Track)+1)*trackStride + id.Index
}

// DecodeIndex is the inverse of EncodeIndex. The result may be outside the title.
func DecodeIndex(pairTrack uint16, index uint32) manifest.ChunkID {
	if index < trackStride {
		return manifest.ChunkID{Track: pairTrack, Index: index}
	}
	return manifest.ChunkID{Track: uint16(index/trackStride - 1), Index: index % trackStride}
}
