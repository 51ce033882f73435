#!/usr/bin/env bash
# Times every command and admin endpoint on a new local cluster, three times each
# where a repeat does the same work. Requires Linux and curl.
#
#   scripts/time-commands.sh CHUNKPAY_BINARY NEW_DIRECTORY ACCOUNT_COUNT
#
# 20 million accounts need about 50 GB of memory and 30 GB of disk. With
# REPLICA_COUNT=1, the cluster has one broker and needs about half of that.
set -euo pipefail
binary=$(realpath "$1") account_count=$3 host=${HOST:-127.0.0.1} replica_count=${REPLICA_COUNT:-3}
mkdir "$2"
cd "$2"
export CHUNKPAY_DIR=cluster
chunkpay() { "$binary" "$@"; }

# time_command NAME REPEAT_COUNT COMMAND... replaces @ in the arguments with the repeat number.
time_command() {
	local name=$1 repeat_count=$2 repeat start
	shift 2
	printf '%-36s' "$name"
	for repeat in $(seq "$repeat_count"); do
		start=$(date +%s%3N)
		"${@//@/$repeat}" >output.txt
		printf ' %7d ms' $(($(date +%s%3N) - start))
	done
	echo
}

# write_deposits FIRST_ROW ROW_COUNT writes one deposit for each row, cycling through the accounts.
write_deposits() {
	awk -v first="$1" -v count="$2" -v accounts="$account_count" 'BEGIN {
		print "account,amount,class,reference"
		for (row = first; row < first + count; row++) printf "viewer-%d,5000000,cash,invoice-%d\n", row % accounts, row
	}'
}

call_api() { curl --silent --show-error --fail --cacert cluster/keys/ca.crt -H "Authorization: Bearer $token" "https://$host:7101$1" "${@:2}"; }

start_cluster() {
	"$binary" up >up.log 2>&1 &
	cluster_pid=$!
	until grep -q 'is ready' up.log; do kill -0 "$cluster_pid" && sleep 0.05; done
}

stop_process() { kill -INT "$1" && wait "$1"; }

trap 'kill -INT $(jobs -p) 2>/dev/null; wait' EXIT
brokers=$(for _ in $(seq "$replica_count"); do echo "$host"; done | paste -sd,)
chunkpay init --replicas "$replica_count" --brokers "$brokers" --gateways "$host" --origin "$host:7080" >/dev/null
start_cluster
token=$(chunkpay admin-token timer --roles support,billing,operator)
for ((first = 0; first < account_count; first += 1000000)); do
	write_deposits "$first" $((account_count - first < 1000000 ? account_count - first : 1000000)) >deposits.csv
	chunkpay deposit --csv deposits.csv >/dev/null
done

time_command status 3 chunkpay status
time_command settings 3 chunkpay settings
time_command balance 3 chunkpay balance viewer-@
time_command deposit 3 chunkpay deposit viewer-@ 1000 --reference card-@ --disputable
time_command chargeback 3 chunkpay chargeback viewer-@ card-@
time_command bill-amount 3 chunkpay bill-amount viewer-@ 1000
time_command spend 3 chunkpay spend viewer-@ 1000 --on bill
time_command freeze 3 chunkpay freeze viewer-@
time_command unfreeze 3 chunkpay freeze viewer-@ --undo
time_command adjust 3 chunkpay adjust viewer-@ --class cash --amount -1000 --reference correction-@ --reason timing
time_command 'deposit --expires' 3 chunkpay deposit viewer-@ 1000 --class promo --expires 2100-01-01
time_command lower-allowance 3 chunkpay lower-allowance viewer-@ 0 --reference cancellation-@
time_command grant-quality 3 chunkpay grant-quality viewer-@ 1h --reference grant-@
time_command erase 3 chunkpay erase viewer-1@
time_command audit 3 chunkpay audit
time_command 'period close' 3 chunkpay period close @
time_command 'period show' 3 chunkpay period show 1
time_command 'period export' 3 chunkpay period export 1
time_command 'GET escrow' 3 call_api /v1/accounts/viewer-$((account_count - 1))/escrow
time_command 'POST balances, 10,000 items' 3 call_api /v1/balances -d "{\"items\":[$(seq -s, -f '"%g"' 10000)]}"
time_command 'GET /metrics' 3 call_api /metrics
time_command 'GET /readyz' 3 call_api /readyz
time_command statement 3 chunkpay statement viewer-@
time_command 'GET statement' 3 call_api /v1/accounts/viewer-@/statement
time_command 'GET statement, as the viewer' 3 curl --silent --show-error --fail --cacert cluster/keys/ca.crt \
	-H "Authorization: Bearer $(chunkpay login-token viewer-1)" "https://$host:7200/v1/statement"
time_command savings 3 chunkpay savings
time_command 'backup: first, then no backlog' 3 chunkpay backup
time_command 'audit --offline' 1 chunkpay audit --offline
time_command rings 1 chunkpay rings
time_command 'events, one shard' 1 chunkpay events --shard 0

stop_process "$cluster_pid"
rm -r cluster/data
time_command restore 1 chunkpay restore
time_command 'start after restore' 1 start_cluster
chunkpay audit >/dev/null

for repeat in 1 2 3; do write_deposits $((account_count + repeat * 1000000)) 1000000 >"deposits-$repeat.csv"; done
time_command 'deposit --csv, a million rows' 3 chunkpay deposit --csv deposits-@.csv
for repeat in 1 2 3; do sed 's/,class//; s/,cash,/,paid-/' "deposits-$repeat.csv" >"invoices-$repeat.csv"; done
time_command 'pay-invoices, a million rows' 3 chunkpay pay-invoices invoices-@.csv
chunkpay audit >/dev/null
