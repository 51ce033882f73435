#!/usr/bin/env bash
# Measures a cluster at its capacity, at three times that, and afterwards at half
# of it. The three brokers share CPU 0, so that the generator can outrun them. It
# needs Linux, 4 or more cores, and the loopback ports 7100-7105.
#
# Usage: scripts/measure-overload.sh CHUNKPAY_BINARY [SECONDS]
set -euo pipefail

chunkpay=$1 seconds=${2:-15}
CHUNKPAY_DIR=$(mktemp -d)
export CHUNKPAY_DIR
broker_pids=()
trap 'kill "${broker_pids[@]}"; wait; rm -rf "$CHUNKPAY_DIR"' EXIT

"$chunkpay" init >/dev/null
sed -i 's/account_request_rate = .*/account_request_rate = 100000000/; s/^\[broker\]/&\nruntime_directory = "none"/' "$CHUNKPAY_DIR/chunkpay.toml"
for id in 1 2 3; do
  taskset -c 0 "$chunkpay" broker --id "$id" 2>"$CHUNKPAY_DIR/broker-$id.log" &
  broker_pids+=($!)
done

# Arguments: label, then options of `bench ledger`. It sets report.
run_load() {
  report=$(taskset -c "1-$(($(nproc) - 1))" "$chunkpay" bench ledger --dir "$CHUNKPAY_DIR" --accounts 300000 --warmup 5s --duration "${seconds}s" "${@:2}")
  printf '== %s\n%s\n' "$1" "$report"
  for pid in "${broker_pids[@]}"; do cat "/proc/$pid/status"; done |
    awk '/^VmHWM/ { sum += $2 } END { printf "peak memory of the brokers so far: %d MiB\n", sum / 1024 }'
}

run_load capacity --concurrency 16000
capacity=${report%% *}
run_load "3 times the capacity" --rate $((3 * capacity)) --concurrency 300000
run_load "half the capacity" --rate $((capacity / 2))
