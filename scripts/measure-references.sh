#!/usr/bin/env bash
# Imports one deposit for each account and month into a new cluster with one broker,
# and prints the broker's live heap and resident memory. It then times a restart, a
# backup and a restore. Requires Linux and curl.
#
#   scripts/measure-references.sh CHUNKPAY_BINARY NEW_DIRECTORY ACCOUNT_COUNT [MONTH_COUNT]
set -euo pipefail
binary=$(realpath "$1") account_count=$3 month_count=${4:-36} host=${HOST:-127.0.0.1}
mkdir "$2"
cd "$2"
export CHUNKPAY_DIR=cluster TIMEFORMAT='%R s'
chunkpay() { "$binary" "$@" >/dev/null; }
call_api() { curl --silent --fail --cacert cluster/keys/ca.crt -H "Authorization: Bearer $token" "https://$host:7101$1"; }

start_broker() {
	"$binary" broker --id 1 >>broker.log 2>&1 &
	broker_pid=$!
	until call_api /readyz >/dev/null; do kill -0 "$broker_pid" && sleep 0.05; done
}

stop_broker() { kill -INT "$broker_pid" && wait "$broker_pid"; }

import_month() {
	awk -v month="$1" -v count="$account_count" 'BEGIN {
		print "account,amount,class,reference"
		for (row = 0; row < count; row++) printf "viewer-%d,5000000,cash,invoice-%d-%d\n", row, month, row
	}' >deposits.csv
	time chunkpay deposit --csv deposits.csv
}

print_memory() {
	call_api '/debug/pprof/heap?gc=1' >/dev/null
	call_api /metrics | awk '$1 == "go_memstats_heap_alloc_bytes" { printf "heap %d MB, ", $2 / 1e6 }
		$1 == "process_resident_memory_bytes" { printf "resident %d MB\n", $2 / 1e6 }'
}

trap 'kill -INT $(jobs -p) 2>/dev/null; wait' EXIT
exec 2>&1
chunkpay init --replicas 1 --brokers "$host" --gateways "$host" --origin "$host:7080"
token=$("$binary" admin-token measure --roles operator)
start_broker
print_memory
for month in $(seq "$month_count"); do
	echo "month $month: $(import_month "$month" 2>&1), $(print_memory)"
done
echo "month 1 again: $(import_month 1 2>&1)"
du -sm cluster/data/broker-1/{references,history}
stop_broker
printf 'restart: ' && time start_broker
print_memory
printf 'backup: ' && time chunkpay backup
stop_broker
rm -r cluster/data
printf 'restore: ' && time chunkpay restore
printf 'start after the restore: ' && time start_broker
printf 'first deposit after the restore: ' && time until chunkpay deposit viewer-0 1; do :; done
echo "month 1 again: $(import_month 1 2>&1)"
"$binary" audit --json | grep -A3 '"deposited"'
