#!/usr/bin/env bash
# Generates the Java binding of package mobile with gobind, builds it for this
# Linux host, and runs it on a desktop JVM. Needs Go, a C compiler and JDK 17.
#
#   scripts/run-java-peer.sh gatewayUrl=URL caFile=FILE publisherKey=KEY account=NAME \
#       loginToken=JWT directory=DIR title=NAME titleUrl=URL upload=true
#
# The peer prints lines like those of `chunkpay watch --json`, and closes in order
# when its standard input ends. Each input line is a command, which it answers with
# {"reply": ...}: "metered BOOL", "background BOOL", "balance" or "spend PURPOSE AMOUNT".
# Without arguments, the script only builds.
set -euo pipefail
mobile_version=v0.0.0-20261011034528-197770444867
root=$(cd "$(dirname "$0")/.." && pwd)
# The go command leaves a directory that starts with "_" out of ./...
build="$root/bin/_java"
mkdir -p "$build"
(
	flock 9
	cd "$root"
	rm -rf "$build/src" "$build/java"
	# A copy of go.mod keeps gobind's dependencies out of the module.
	cp go.mod "$build/binding.mod"
	cp go.sum "$build/binding.sum"
	export GOFLAGS="${GOFLAGS:-} -mod=mod -modfile=$build/binding.mod"
	go mod edit -require="golang.org/x/mobile@$mobile_version"
	go build -o "$build/gobind" golang.org/x/mobile/cmd/gobind
	"$build/gobind" -lang=go,java -outdir="$build" ./mobile
	if grep -r '// skipped' "$build/java/mobile"; then
		echo "gobind does not support part of package mobile" >&2
		exit 1
	fi
	# The binding needs only these parts of Android: the log, and the type Context.
	mkdir -p "$build/src/include/android" "$build/java/android/content"
	cat >"$build/src/include/android/log.h" <<-'EOF'
		#include <stdio.h>
		#define __android_log_print(priority, tag, ...) fprintf(stderr, __VA_ARGS__)
	EOF
	echo 'package android.content; public class Context {}' >"$build/java/android/content/Context.java"
	cd "$build/src/gobind"
	for file in *_android.c *_android.go; do mv "$file" "${file/_android/_linux}"; done
	sed -i 's/-llog//; s/^#cgo android/#cgo linux/; \|golang.org/x/mobile/bind/java|d' ./*.go
	jdk=$(dirname "$(dirname "$(readlink -f "$(command -v javac)")")")
	CGO_CFLAGS="-O2 -w -D__GOBIND_ANDROID__ -I$build/src/include -I$jdk/include -I$jdk/include/linux" \
		go build -buildmode=c-shared -o "$build/libgojni.so" .
	find "$build/java" -name '*.java' -exec javac -nowarn -d "$build/classes" "$root/mobile/jvm/JavaPeer.java" {} +
) 9>"$build/lock" >&2
if [ $# -gt 0 ]; then
	exec java -Djava.library.path="$build" -cp "$build/classes" JavaPeer "$@"
fi
