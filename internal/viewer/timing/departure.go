package timing

import "time"

// drainTime lets a leaver end its pairs in order before its frame would leave without their final redemptions.
const drainTime = time.Second

// FindDepartureTime returns when a viewer that has stopped watching at now ends its uploads and closes.
// redeemAt is when its next redemption forces a frame, or zero.
//
// An audience leaves together when a title ends. Each exit costs a frame, and makes other viewers replace
// an uploader. A leaver that waits for the frame or dial that it would have made anyway spreads both.
func (s *Schedule) FindDepartureTime(redeemAt time.Time, isConnected bool, now time.Time) time.Time {
	frameAt := FindEarliest(s.periodicAt, redeemAt)
	if !isConnected {
		frameAt = s.reconnectAt
	}
	return FindLatest(frameAt.Add(-drainTime), now)
}
