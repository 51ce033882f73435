#!/bin/sh
# Builds, lints and tests the npm package and the player page. Needs Go and
# Node.js 20 or later. As root on Debian it first installs ffmpeg and the
# browsers. Tests that lack one of them are skipped, or fail if CI=true.
set -eu
cd "$(dirname "$0")/../web"

missing_packages=
for package in ffmpeg chromium firefox-esr; do
	command -v "$package" >/dev/null || missing_packages="$missing_packages $package"
done
if [ -n "$missing_packages" ] && [ "$(id -u)" = 0 ] && command -v apt-get >/dev/null; then
	# shellcheck disable=SC2086 # The list is split into arguments.
	apt-get update -qq && DEBIAN_FRONTEND=noninteractive apt-get install -qq -y $missing_packages ||
		echo "could not install$missing_packages" >&2
fi

npm ci --ignore-scripts
npm run build
npm run lint
npm test
