#!/bin/sh
# Builds, lints and tests the npm package and the player page. Needs Go and
# Node.js 20 or later. As root on Debian it first installs ffmpeg, the browsers
# and a JDK. Tests that lack one of them are skipped, or fail if CI=true.
#
# Usage: scripts/test-web.sh [build|test]
#   build   only installs and builds
#   test    only lints and tests an existing build
set -eu
cd "$(dirname "$0")/../web"

# Qt WebEngine is Chromium 87, as in a TV. WebKitGTK needs a display, and GStreamer for H.264.
packages="ffmpeg chromium firefox-esr nginx-light iproute2 nftables curl python3-pyqt5.qtwebengine
	webkit2gtk-driver xvfb xauth gstreamer1.0-libav gstreamer1.0-plugins-good gstreamer1.0-plugins-bad"
command -v javac >/dev/null || packages="$packages default-jdk-headless"

if [ "$(id -u)" = 0 ] && command -v apt-get >/dev/null; then
	missing_packages=
	for package in $packages; do
		dpkg-query -W -f '${Status}' "$package" 2>/dev/null | grep -q 'ok installed' ||
			missing_packages="$missing_packages $package"
	done
	if [ -n "$missing_packages" ]; then
		apt-get update -qq
		# shellcheck disable=SC2086 # The list is split into arguments.
		DEBIAN_FRONTEND=noninteractive apt-get -o DPkg::Lock::Timeout=300 install -qq -y --no-install-recommends $missing_packages
	fi
fi

if [ "${1:-}" != test ]; then
	npm ci --ignore-scripts
	npm run build
fi
if [ "${1:-}" != build ]; then
	npm run lint
	npm test
fi
