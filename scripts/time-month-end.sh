#!/usr/bin/env bash
# Times two month ends on a new local cluster of three brokers. With REVERSE=1, it then imports a file in the wrong
# unit, reverses it, and checks that the liability is as before. Requires Linux.
#
#   scripts/time-month-end.sh CHUNKPAY_BINARY NEW_DIRECTORY ACCOUNT_COUNT
#
# DAILY_LIMIT sets that limit first.
set -euo pipefail
binary=$(realpath "$1") account_count=$3 host=${HOST:-127.0.0.1}
mkdir "$2"
cd "$2"
export CHUNKPAY_DIR=cluster
chunkpay() { "$binary" "$@"; }

time_command() {
	local name=$1 start
	shift
	start=$(date +%s%3N)
	"$@" >output.txt
	printf '%-20s %7d ms\n' "$name" $(($(date +%s%3N) - start))
}

# write_rows HEADER FIELDS writes one row for each account. FIELDS follows the account, and %d is its number.
write_rows() {
	awk -v header="$1" -v fields="$2" -v count="$account_count" 'BEGIN {
		print header
		for (row = 0; row < count; row++) printf "viewer-%d," fields "\n", row, row
	}'
}

expect_failure() { ! "$@"; }

trap 'kill -INT $(jobs -p) 2>/dev/null; wait' EXIT
chunkpay init --brokers "$host,$host,$host" --gateways "$host" --origin "$host:7080" >/dev/null
"$binary" up >up.log 2>&1 &
until grep -q 'is ready' up.log; do kill -0 $! && sleep 0.05; done
if [ -n "${DAILY_LIMIT:-}" ]; then chunkpay settings --daily-limit "$DAILY_LIMIT" >/dev/null; fi

for month in 1 2; do
	write_rows account,amount,class,reference "$((5000000 + month)),allowance,plan-$month-%d" >deposits.csv
	write_rows account,amount,reference "9990000,invoice-$month-%d" >invoices.csv
	time_command "deposit $month" chunkpay deposit --csv deposits.csv
	time_command "period close $month" chunkpay period close "$month"
	time_command "period export $month" chunkpay period export "$month"
	time_command "pay-invoices $month" chunkpay pay-invoices invoices.csv
done
if [ -z "${REVERSE:-}" ]; then exit; fi

read_available() { chunkpay audit --json | tr -d ' \n' | grep -o '"available":{[^}]*}'; }
available=$(read_available)
write_rows account,amount,class,reference '5000000000,cash,wrong-%d' >wrong.csv
time_command 'expected-total' expect_failure chunkpay deposit --csv wrong.csv --expected-total $((5000000 * account_count))
time_command 'wrong deposit' chunkpay deposit --csv wrong.csv
batch=$(awk '/^Batch/ { print $2 }' output.txt)
time_command 'batch reverse' chunkpay batch reverse "$batch"
cat output.txt
time_command 'repeated reverse' chunkpay batch reverse "$batch"
time_command audit chunkpay audit
test "$(read_available)" = "$available"
echo "The audit is balanced, with $available as before."
