// Package wire defines the packets and messages that pass between services only.
// Package protocol defines those that viewers send and receive.
package wire
