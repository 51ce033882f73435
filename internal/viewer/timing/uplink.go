package timing

import "time"

// These are the limits of the upload rate controller in package peer, which the offload model also applies.
const (
	// TargetQueueDelay is the queueing delay above which the upload rate is cut.
	TargetQueueDelay = 15 * time.Millisecond
	// MaxPathBaseline is the longest round trip that counts as free of queueing.
	MaxPathBaseline = 160 * time.Millisecond
	// MinUploadRate is the rate below which no cut goes, in bit/s.
	MinUploadRate = 250e3
)
