// Package workloads embeds the reference workload files, so that the load
// drivers find them by name in any working directory.
package workloads

import "embed"

// Files holds one NAME.json for each reference workload.
//
//go:embed *.json
var Files embed.FS
