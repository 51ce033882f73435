// Package rawsocket reads and writes non-blocking sockets without the scheduler's system
// call bookkeeping, which wakes its monitor thread after every idle period.
// journal/decisions/window-schedule.md has the gain.
package rawsocket
