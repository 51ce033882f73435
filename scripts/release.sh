#!/usr/bin/env bash
# Builds static binaries of the checked-out commit into dist/, with checksums. They
# include the player page, so this needs Node.js 20.
set -euo pipefail
cd "$(dirname "$0")/.."

scripts/embed-player.sh
rm -rf dist
for target in linux/amd64 linux/arm64 darwin/amd64 darwin/arm64 windows/amd64; do
	export CGO_ENABLED=0 GOOS=${target%/*} GOARCH=${target#*/}
	go build -trimpath -buildvcs=true -ldflags=-s -o "dist/chunkpay-$GOOS-$GOARCH$(go env GOEXE)" ./cmd/chunkpay
done
cd dist
sha256sum chunkpay-* | tee SHA256SUMS
