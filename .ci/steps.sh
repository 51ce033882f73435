# shellcheck shell=bash
# The steps of .ci/run. Each is a function that runs in the repository's root.

lint_version=v2.15.0
test_runner_version=v1.13.0
kubernetes_directory="$PWD/bin/tools/kubernetes"

# Runs `go test` with the given arguments, and keeps the duration of each test.
run_go_test() {
	gotestsum --format standard-quiet --hide-summary skipped --jsonfile "$(mktemp "$log_directory/XXXXXX.json")" \
		--raw-command -- go test -json -count=1 -timeout 60m "$@"
}

install_programs() {
	scripts/test-web.sh build
	npm --prefix web run pretest

	# The tests of the alerts and of load balancers run the real programs.
	local packages=(prometheus haproxy caddy nginx-light libnginx-mod-stream iproute2 nftables procps curl)
	if ! dpkg --status "${packages[@]}" >/dev/null 2>&1; then
		apt-get update -q
		DEBIAN_FRONTEND=noninteractive apt-get install -qy --no-install-recommends "${packages[@]}"
	fi

	# The tests of the Helm chart run a Kubernetes API server.
	[ -x "$kubernetes_directory/bin/helm" ] ||
		micromamba create -y -q -p "$kubernetes_directory" -c conda-forge kubernetes-helm kubernetes-server kubernetes-client etcd

	# The tests of the off-site backup run an S3 server on loopback.
	if [ ! -x bin/tools/weed ]; then
		micromamba create -y -q -p "$PWD/bin/tools/seaweedfs" -c conda-forge seaweedfs
		ln -sf seaweedfs/bin/weed bin/tools/weed
	fi
}

install_test_runner() {
	GOBIN="$PWD/bin/tools" go install "gotest.tools/gotestsum@$test_runner_version"
}

compile_tests() {
	go test -race -exec true ./... >/dev/null
}

# Builds chunkpay with and without the race detector, and the previous release.
build_executables() {
	go test -count=1 ./internal/cluster/clustertest
	go test -race -count=1 ./internal/cluster/clustertest
}

build_planted_executables() {
	go test -count=1 -timeout 60m ./test/history -run 'TestPlantedBugsAreCaught|TestRegistersHoldUnderFaults' \
		-planted 1 -build-only -parallel $((2 + $(nproc) / 3))
}

build_minting_executables() {
	go test -count=1 -timeout 60m ./test/minting -run TestEachBarrierAloneStopsMinting -build-only
}

lint_go() {
	GOBIN="$PWD/bin/tools" go install "github.com/golangci/golangci-lint/v2/cmd/golangci-lint@$lint_version"
	golangci-lint run --allow-parallel-runners ./...
}

vet_platforms() {
	GOOS=darwin go vet ./...
	GOOS=windows go vet ./...
	GOOS=js GOARCH=wasm go vet ./payword ./manifest ./client ./peer ./peer/webrtc ./peer/playback ./web/wasm
}

# The race detector changes allocations, so this test skips itself under it.
test_allocations() {
	run_go_test ./internal/ledger -run TestApplyDoesNotAllocate
}

# More seeds than the fixed set, and the ledger's second set of sequences, which skips itself under the race detector.
simulate_seeds() {
	run_go_test ./internal/ledger -run TestShardsMatchTheModelWithoutAddedSteps
	run_go_test ./test/simulation -run TestSeeds -seeds 5000
}

# The planted bugs of the tests that run in virtual time.
test_planted_bugs() {
	run_go_test ./test/simulation -run Planted -planted 2000
	run_go_test ./test/payments -run Planted -planted 480
	run_go_test ./test/planted -planted-rollbacks 8
}

test_playback() {
	run_go_test -race -parallel 4 ./test/playback
}

# These packages start most clusters, and need a limit of their own on parallel tests.
test_clusters() {
	run_go_test -race -parallel $((2 + $(nproc) / 4)) ./test/process ./test/fleet
}

# With the two steps above, this is the README's test command under the race detector. The longest packages start first.
test_packages() {
	local packages
	packages=$(go list ./peer ./test/cli ./test/monitoring ./test/history ./mobile ./internal/storage/archive ./test/minting ./internal/storage/references \
		./internal/load/bench ./internal/ledger ./test/... ./... | grep -Ev '/test/(playback|process|fleet)$')
	# shellcheck disable=SC2086 # The list is split into arguments.
	run_go_test -race -p $((1 + $(nproc) / 7)) $packages
}

# Every fault of the history checker once.
test_history_campaign() {
	run_go_test ./test/history -run 'TestCampaign|TestRestoreOfUnevenArchives' -duration 1s -devices 1 -restores 2
}

# A bug ends at the first seed that catches it, which is usually the first.
test_history_planted_bugs() {
	run_go_test ./test/history -run TestPlantedBugsAreCaught -planted 20 -parallel "$(nproc)"
}

# The race detector disables the raw sockets between nodes.
test_raw_sockets() {
	run_go_test ./test/process -run 'TestPairOutlivesItsGateway|TestLeaderKilledUnderLoadLosesNothingAcknowledged'
}

test_web() {
	TEST_FILE_CONCURRENCY=$((($(nproc) + 1) / 2)) scripts/test-web.sh test
}

test_overload() {
	scripts/test-overload.sh -run TestShortCongestion
}

# A step of their own, so that their viewers take no CPU time from the recovery of the step above.
test_burst_scenarios() {
	scripts/test-overload.sh -run TestShortScenario
}
