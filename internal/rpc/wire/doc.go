// Package wire defines the packets and messages that pass between services only.
// Package protocol defines those that viewers send and receive.
//
// Two releases run together during an upgrade, so a receiver ignores what it does not know:
//
//   - A message takes new fields in its extension; see [protocol.ExtendedMessage].
//   - A packet that is no list of messages takes them at its end.
//   - A packet of an unknown kind is skipped, and a request of an unknown type is refused.
//   - The JSON of control calls and heartbeats takes new members.
//
// A sender must therefore work with a receiver that has ignored the addition. Release 0.5 ignores only
// the last of these. It accepts the others from nobody, so they wait until no node of it is supported,
// or depend on HelloAcceptsExtensions. A field that changes what a write does needs a ledger version.
package wire
