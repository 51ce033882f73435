// Package overload tests the recovery from overload, with real processes in network
// namespaces. scripts/test-overload.sh runs it, and docs/overload.md describes the scenarios.
package overload
