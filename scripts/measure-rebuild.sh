#!/usr/bin/env bash
# Fills a cluster of three brokers and one shard with one deposit for each account and month. It then empties the disk
# of broker 3, and prints how long that broker takes to vote, and to index the references. Requires Linux and curl.
#
#   scripts/measure-rebuild.sh CHUNKPAY_BINARY DIRECTORY ACCOUNT_COUNT MONTH_COUNT
#
# A later run in the same DIRECTORY imports only the missing months, so it can compare binaries or sizes.
# REBUILD_COUNT is the number of rebuilds. 25 million deposits need about 25 GB of disk.
set -euo pipefail
binary=$(realpath "$1") account_count=$3 month_count=$4 host=${HOST:-127.0.0.1} rebuild_count=${REBUILD_COUNT:-1}
mkdir -p "$2"
cd "$2"
export CHUNKPAY_DIR=cluster
broker_pids=()

# call_api BROKER_ID PATH
call_api() {
	curl --silent --fail --cacert cluster/keys/ca.crt -H "Authorization: Bearer $token" "https://$host:$((7099 + 2 * $1))$2"
}

start_broker() {
	"$binary" broker --id "$1" >>"broker-$1.log" 2>&1 &
	broker_pids[$1]=$!
}

wait_until_ready() {
	until call_api "$1" /readyz >/dev/null; do
		kill -0 "${broker_pids[$1]}"
		sleep 0.1
	done
}

# read_metric BROKER_ID NAME
read_metric() { call_api "$1" /metrics | awk -v name="$2" '$1 == name { print $2 }'; }

# A release without the metric has no wait here.
wait_until_indexed() {
	while [[ $(read_metric "$1" chunkpay_broker_unindexed_reference_files) == [1-9]* ]]; do sleep 0.1; done
}

import_month() {
	for ((first = 0; first < account_count; first += 1250000)); do
		awk -v month="$1" -v first="$first" -v count="$account_count" 'BEGIN {
			print "account,amount,class,reference"
			for (row = first; row < count && row < first + 1250000; row++) printf "viewer-%d,1,cash,invoice-%d-%d\n", row, month, row
		}' >deposits.csv
		"$binary" deposit --csv deposits.csv >/dev/null
	done
}

print_elapsed() { awk -v label="$1" -v start="$start" -v now="$EPOCHREALTIME" 'BEGIN { printf "%s after %.1f s, ", label, now - start }'; }

trap 'kill -INT $(jobs -p) 2>/dev/null; wait' EXIT
[[ -d cluster ]] || "$binary" init --shards 1 --brokers "$host,$host,$host" --gateways "$host" --origin "$host:7080" >/dev/null
token=$("$binary" admin-token measure --roles operator)
for id in 1 2 3; do start_broker "$id"; done
for id in 1 2 3; do wait_until_ready "$id"; done
for month in $(seq "$month_count"); do
	[[ -e imported-$month ]] && continue
	import_month "$month"
	touch "imported-$month"
	echo "month $month is imported after $SECONDS s"
done
for id in 1 2 3; do wait_until_indexed "$id"; done
du -sm cluster/data/broker-1/{snapshots,history,references/*}

for _ in $(seq "$rebuild_count"); do
	kill -INT "${broker_pids[3]}"
	wait "${broker_pids[3]}"
	rm -r cluster/data/broker-3/*
	start=$EPOCHREALTIME
	start_broker 3
	wait_until_ready 3
	print_elapsed voter
	wait_until_indexed 3
	print_elapsed indexed
	echo "$(read_metric 3 process_cpu_seconds_total) s of CPU time, load average $(cut -d' ' -f1 /proc/loadavg)"
done
"$binary" audit | head -n 1
