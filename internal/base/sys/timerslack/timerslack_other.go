//go:build !linux

package timerslack

import "time"

func raiseSlack(time.Duration) error { return nil }
