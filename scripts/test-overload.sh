#!/usr/bin/env bash
# Runs the overload scenarios of docs/overload.md, each in network namespaces of its own.
# It needs Linux, root, iproute2, nftables and haproxy.
#
# Usage: scripts/test-overload.sh [OPTIONS OF go test]
#   -run PATTERN        selects scenarios; CI runs those that match TestShort
#   -chunkpay FILE      tests that executable instead of the working tree
#   -output DIRECTORY   receives a CSV timeline of each run
set -euo pipefail
cd "$(dirname "$0")/.."

build_directory=$(mktemp -d)
trap 'rm -rf "$build_directory"' EXIT
go build -o "$build_directory/chunkpay" ./cmd/chunkpay
go test ./test/overload -v -count=1 -timeout 2h -chunkpay "$build_directory/chunkpay" "$@"
