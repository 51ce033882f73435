#!/usr/bin/env bash
# Destroys two of four brokers' disks under load, runs the commands of docs/backup-and-restore.md, and times each step
# until payments succeed again. Every host is a directory of this machine, so no step waits for a network. Requires Linux.
#
#   scripts/measure-recovery.sh CHUNKPAY_BINARY NEW_DIRECTORY ACCOUNT_COUNT
#
# With BACKUP=no, the cluster has no archive before the failure. RATE is the load, in operations a second.
# 20 million accounts need about 50 GB of memory and 55 GB of disk.
set -euo pipefail
binary=$(realpath "$1") manual=$(realpath "$(dirname "$0")/../docs/backup-and-restore.md") account_count=$3
address=${HOST:-127.0.0.1} has_backup=${BACKUP:-yes} rate=${RATE:-400000}
paying_count=$((account_count / 20)) deposit_amount=5000000
deposit_count=$((account_count - paying_count))
mkdir -p "$2"
cd "$2"
hosts=$PWD/hosts
export CHUNKPAY_DIR=$PWD/prod
chunkpay() { "$binary" "$@"; }

# These three functions replace the programs in the manual's commands.
ssh() {
	local host=${1#root@}
	shift
	local line="${*//\/var\/lib\//$hosts/$host/}"
	mkdir -p "$hosts/$host"
	(
		unset CHUNKPAY_DIR
		eval "${line//join --service/join --dir $hosts/$host/chunkpay >/dev/null \&\& systemctl start}"
	)
}

runuser() { "${@:4}"; }

systemctl() {
	local directory=$hosts/$host/chunkpay
	case $1/$host in
	start/db*) start_service "$binary" broker --id "${host#db}" --dir "$directory" ;;
	start/vault) start_service env "$(cat "$directory/backup.env")" "$binary" backup --follow --dir "$directory" ;;
	stop/*) stop_service "$host" TERM ;;
	esac
}

start_service() {
	"$@" </dev/null >>"$hosts/$host.log" 2>&1 &
	echo $! >"$hosts/$host.pid"
}

# stop_service HOST SIGNAL
stop_service() {
	local pid
	pid=$(cat "$hosts/$1.pid" 2>/dev/null) || return 0
	rm "$hosts/$1.pid"
	kill "-$2" "$pid" 2>/dev/null || return 0
	# The process is no child of this shell, and stays a zombie if nothing reaps it.
	while [[ $(cut -d' ' -f3 "/proc/$pid/stat" 2>/dev/null) == [RSD] ]]; do sleep 0.05; done
}

# read_block HEADING NUMBER prints a block of commands from the manual.
read_block() {
	awk -v heading="$1" -v number="$2" '
		/^#/ { is_section = $0 == heading }
		is_section && /```/ { is_block = !is_block; count += is_block; next }
		is_section && is_block && count == number' "$manual"
}

# time_step NAME COMMANDS
time_step() {
	local start=$SECONDS
	eval "$2" >>steps.log 2>&1
	printf '%-28s %4d s, %4d s in all, load average %s\n' "$1" $((SECONDS - start)) $((SECONDS - failed_at)) "$(cut -d' ' -f1 /proc/loadavg)"
}

trap 'for pid_file in "$hosts"/*.pid; do stop_service "$(basename "$pid_file" .pid)" KILL; done' EXIT
chunkpay init --brokers "$address,$address,$address,$address" --gateways "$address" --pool "$address:7200" --origin "$address:7080" >/dev/null
# The benchmark's busiest payees exceed the default limit.
sed -i -E 's/^( *account_request_rate) = .*/\1 = 2000000000/' prod/chunkpay.toml
for id in 1 2 3 4; do chunkpay bundle "broker-$id" | ssh "root@db$id" chunkpay join --service; done
rm -r prod/data
chunkpay bundle gateway-1 | ssh root@gateway chunkpay join --service
(host=gateway start_service "$binary" gateway --id 1 --processes 1 --dir "$hosts/gateway/chunkpay")
chunkpay bundle origin | ssh root@origin chunkpay join --service
(host=origin start_service "$binary" origin --dir "$hosts/origin/chunkpay")
chunkpay status --wait 1m >/dev/null
chunkpay bundle backup | ssh root@vault chunkpay join --service
if [[ $has_backup == no ]]; then
	stop_service vault KILL
	rm -rf "$hosts/vault/chunkpay/archive"
fi

for ((first = 0; first < deposit_count; first += 1000000)); do
	awk -v first="$first" -v count="$deposit_count" -v amount="$deposit_amount" 'BEGIN {
		print "account,amount,class,reference"
		for (row = first; row < count && row < first + 1000000; row++) printf "viewer-%d,%d,cash,invoice-%d\n", row, amount, row
	}' >deposits.csv
	chunkpay deposit --csv deposits.csv >/dev/null
done
(host=load start_service "$binary" bench ledger --dir prod --accounts "$paying_count" --rate "$rate" --duration 1h)
until chunkpay audit 2>/dev/null | grep -q "^Balanced: $account_count accounts"; do sleep 5; done
sleep "${LOAD_SECONDS:-60}"
chunkpay audit
du -sh "$hosts"/*/

stop_service db1 KILL &
stop_service db2 KILL
wait
stop_service load KILL
rm -r "$hosts"/db[12]/chunkpay/data/*
failed_at=$SECONDS
import_commands=$(read_block '### Import the surviving disks' 1)
[[ $has_backup == yes ]] || import_commands=${import_commands/--max-age 48h/}
time_step 'stop' "$(read_block '## Restore' 1)"
time_step 'copy the surviving disks' "$(sed '$d' <<<"$import_commands")"
time_step 'import them' "$(tail -n 1 <<<"$import_commands")"
time_step 'move the disks away' "$(read_block '## Restore' 2)"
du -sh "$hosts"/vault/chunkpay/*/ >>steps.log
# This machine holds the disks of all hosts, so copies are deleted as soon as the procedure has read them.
rm -rf "$hosts"/db*/chunkpay-data-* "$hosts/vault/chunkpay/disks"
time_step 'restore' "$(read_block '## Restore' 3)"
du -sh "$hosts"/vault/chunkpay/data/*/ >>steps.log
time_step 'fetch the restored disks' "$(read_block '## Restore' 4 | head -n 1)"
rm -r "$hosts/vault/chunkpay/data"
time_step 'send the bundles' "$(read_block '## Restore' 4 | tail -n 1)"
time_step 'start, status and audit' "$(read_block '## Restore' 5)"
chunkpay audit --json >audit.json
time_step 'deposit, open and redeem' 'chunkpay bench ledger --dir prod --accounts 1000 --concurrency 1000 --warmup 0s --duration 1s'

grep -E '^(Shard|Restored|Writes|[0-9.]+[MG])' steps.log
chunkpay audit
grep -A 3 '"deposited"' audit.json | grep -E "\"cash\": $((deposit_count * deposit_amount))$"
chunkpay deposit --csv deposits.csv | grep '^Applied 0 deposits'
