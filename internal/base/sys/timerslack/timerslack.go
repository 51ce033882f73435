// Package timerslack lets the kernel delay and merge the timers of a process.
// On Linux, a Sleeper is exempt from that delay.
//
// After each system call that follows an idle period, the Go runtime's monitor
// thread polls every 20 µs for as long as the process is busy. For a service that
// works in short bursts, those wake-ups are a sixth of all CPU time. See
// journal/decisions/gateway-io.md.
package timerslack

import "time"

// Raise allows every timer of the process to fire up to slack late. It has no
// effect outside Linux, or if the slack is already set, as by systemd's
// TimerSlackNSec.
//
// The monitor thread exists before main and only inherits its slack, so Raise
// replaces the process with a new run of the same command line, under the same
// process ID. Call it before doing anything that must not be repeated. After an
// error, the program can continue with the default slack.
func Raise(slack time.Duration) error { return raiseSlack(slack) }
