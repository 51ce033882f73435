#!/bin/sh
# Installs chunkpay as `go install` does, with the player page inside it. Needs Go and Node.js 20.
set -eu
cd "$(dirname "$0")/.."

scripts/embed-player.sh
go install ./cmd/chunkpay
