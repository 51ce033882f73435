#!/bin/sh
# Installs chunkpay as `go install` does, with the player page inside it. Needs Go and Node.js 20.
set -eu
cd "$(dirname "$0")/.."

scripts/embed-player.sh
# A binary that is linked with glibc reserves so much for each thread that it aborts under `ulimit -v`.
CGO_ENABLED=0 go install ./cmd/chunkpay
