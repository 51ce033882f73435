// Package playback tests peers that play and pay through a cluster of real
// processes, with honest and dishonest remote ends.
package playback
