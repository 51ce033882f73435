#!/bin/sh
# Builds the player page and copies it to where later Go builds embed it. Needs Go and Node.js 20.
set -eu
cd "$(dirname "$0")/../web"

npm ci --ignore-scripts
npm run build
rm -f ../internal/media/origin/playerpage/built/*
cp build/player/* ../internal/media/origin/playerpage/built/
