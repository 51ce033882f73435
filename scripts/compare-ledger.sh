#!/usr/bin/env bash
# Compares `chunkpay bench ledger` with batched PostgreSQL and with TigerBeetle on
# one Linux host. Each has 3 replicas, fsync and a million Zipf-skewed accounts.
# The systems run in turn, and CPU time covers all server processes and no client.
#
# Usage: scripts/compare-ledger.sh [--postgres BIN_DIRECTORY] [--tigerbeetle BINARY] [--rounds N] [--seconds N]
#
# PostgreSQL must be version 18 or later. A system that is not named is skipped.
# It uses the loopback ports 25001-25003 and 25430-25432.
set -euo pipefail

postgres_directory='' tigerbeetle='' round_count=3 seconds=15
while (($# > 0)); do
  case $1 in
    --postgres) postgres_directory=$(realpath "$2") ;;
    --tigerbeetle) tigerbeetle=$(realpath "$2") ;;
    --rounds) round_count=$2 ;;
    --seconds) seconds=$2 ;;
    *) echo "unknown option $1; see the top of $0" >&2 && exit 2 ;;
  esac
  shift 2
done

cd "$(dirname "$0")/.."
work_directory=$(mktemp -d)
chmod 755 "$work_directory"
server_pids=()

stop_servers() {
  if ((${#server_pids[@]} > 0)); then
    kill -"$1" "${server_pids[@]}" 2>/dev/null || true
    for pid in "${server_pids[@]}"; do tail --pid="$pid" -f /dev/null; done
  fi
  server_pids=()
}
trap 'stop_servers QUIT; rm -rf "$work_directory"' EXIT

# Prints the total CPU seconds of the given process IDs, with their running and exited children.
measure_cpu() {
  cat /proc/[0-9]*/stat 2>/dev/null | sed 's/ (.*) / /' | awk -v pids=" $* " -v ticks="$(getconf CLK_TCK)" '
    index(pids, " " $1 " ") || index(pids, " " $3 " ") { sum += $13 + $14 + $15 + $16 }
    END { print sum / ticks }' || true
}

# Arguments: system, operations a second, operation count, CPU seconds before, CPU seconds after.
print_row() {
  awk -v name="$1" "BEGIN { printf \"%-12s %12.0f %16.0f\n\", name, $2, $3 / ($5 - $4) }"
}

run_chunkpay() {
  "$work_directory/chunkpay" bench ledger --duration "${seconds}s" --json | awk -F'[:,]' '
    /"operations_per_second"/ { rate = $2 } /"operations_per_core_second"/ { efficiency = $2 }
    END { printf "%-12s %12.0f %16.0f\n", "chunkpay", rate, efficiency }'
}

# PostgreSQL refuses to run as root.
run_postgres_tool() {
  local prefix=()
  if ((EUID == 0)); then prefix=(runuser -u nobody --); fi
  (cd "$work_directory" && "${prefix[@]}" "$postgres_directory/$1" "${@:2}")
}

run_query() { "$postgres_directory/psql" -qAt -v ON_ERROR_STOP=1 "$@"; }

start_postgres_server() {
  run_postgres_tool pg_ctl -D "$1" -l "$1.log" -w start >/dev/null || { cat "$1.log" >&2 && exit 1; }
  server_pids+=("$(head -n 1 "$1/postmaster.pid")")
}

wait_for_standbys() {
  local position
  position=$(run_query -c 'SELECT pg_current_wal_lsn()')
  until [[ $(run_query -c "SELECT count(*) FROM pg_stat_replication WHERE replay_lsn >= '$position'") == 2 ]]; do sleep 0.2; done
}

run_postgres() {
  local data=$work_directory/postgres standby cpu_before outcome
  export PGHOST=127.0.0.1 PGPORT=25430 PGUSER=postgres PGDATABASE=postgres
  mkdir -m 777 "$data"
  run_postgres_tool initdb -D "$data/primary" -A trust -U postgres >/dev/null
  printf '%s\n' "listen_addresses='$PGHOST'" "unix_socket_directories=''" "port=$PGPORT" shared_buffers=4GB max_wal_size=16GB \
    min_wal_size=4GB wal_buffers=64MB jit=off synchronous_commit=on fsync=on >>"$data/primary/postgresql.conf"
  start_postgres_server "$data/primary"
  for standby in 1 2; do
    run_postgres_tool pg_basebackup -d "application_name=s$standby" -D "$data/s$standby" -R -c fast -C -S "s$standby"
    echo "port=$((PGPORT + standby))" >>"$data/s$standby/postgresql.conf"
    start_postgres_server "$data/s$standby"
  done
  run_query -c "ALTER SYSTEM SET synchronous_standby_names='ANY 1 (s1,s2)'" -c 'SELECT pg_reload_conf()' \
    -f test/compare/postgres/schema.sql -c CHECKPOINT >/dev/null
  wait_for_standbys
  cpu_before=$(measure_cpu "${server_pids[@]}")
  outcome=$("$work_directory/postgres-load" -duration "${seconds}s")
  wait_for_standbys
  print_row PostgreSQL "${outcome% *} / ${outcome#* }" "${outcome% *}" "$cpu_before" "$(measure_cpu "${server_pids[@]}")"
  if [[ $(run_query -c 'SELECT (SELECT sum(balance) FROM account) = (SELECT sum(redeemed) FROM chain)') != t ]]; then
    echo "PostgreSQL: balances do not sum to the redeemed marks" >&2 && exit 1
  fi
  stop_servers QUIT
  rm -rf "$data"
}

# Prints the CPU seconds of each server, on one line.
measure_each_server_cpu() {
  local pid
  for pid in "${server_pids[@]}"; do measure_cpu "$pid"; done | paste -sd ' '
}

# CPU time counts from the reply to the first batch of transfers, which excludes the creation of accounts.
run_tigerbeetle() {
  local addresses=127.0.0.1:25001,127.0.0.1:25002,127.0.0.1:25003 transfer_count=$((seconds * 150000))
  local replica line rate='' cpu_before='' cpu_after=''
  for replica in 0 1 2; do
    "$tigerbeetle" format --cluster=0 --replica="$replica" --replica-count=3 "$work_directory/$replica.tb" 2>"$work_directory/$replica.log"
    "$tigerbeetle" start --addresses="$addresses" --cache-grid=4GiB "$work_directory/$replica.tb" 2>>"$work_directory/$replica.log" &
    server_pids+=($!)
  done
  # A replica that starts late would have to catch up during the measurement.
  for replica in 0 1 2; do
    until grep -q 'listening on' "$work_directory/$replica.log"; do
      kill -0 "${server_pids[replica]}" 2>/dev/null || fail_tigerbeetle "replica $replica exited during its start"
      sleep 0.2
    done
  done
  while read -r line; do
    case $line in
      *' tx in '*) cpu_before=${cpu_before:-$(measure_each_server_cpu)} ;;
      'load accepted = '*) cpu_after=$(measure_each_server_cpu) rate=${line//[^0-9]/} ;;
    esac
  done < <("$tigerbeetle" benchmark --addresses="$addresses" --account-count=1000000 --account-distribution=zipfian --no-history \
    --query-count=0 --transfer-count="$transfer_count" --clients=4 --print-batch-timings 2>&1 | tee "$work_directory/client.log")
  [[ -n $rate ]] || fail_tigerbeetle 'the benchmark printed no rate'
  # Two replicas are a quorum, so an idle third would go unnoticed and lower the cost.
  awk '{ for (i = 1; i <= 3; i++) { used[i] = $(i + 3) - $i; sum += used[i] } for (i in used) if (used[i] < sum / 5) exit 1 }' \
    <<<"$cpu_before $cpu_after" || fail_tigerbeetle "a replica was idle: CPU seconds went from $cpu_before to $cpu_after"
  print_row TigerBeetle "$rate" "$transfer_count" "(${cpu_before// /+})" "(${cpu_after// /+})"
  stop_servers TERM
  rm "$work_directory"/*.tb
}

fail_tigerbeetle() {
  tail -n 5 "$work_directory"/*.log >&2
  echo "TigerBeetle: $1" >&2
  exit 1
}

go build -o "$work_directory/chunkpay" ./cmd/chunkpay
go build -o "$work_directory/postgres-load" ./test/compare/postgres
printf '%-12s %12s %16s\n' system operations/s per-core-second
for ((round = 0; round < round_count; round++)); do
  run_chunkpay
  if [[ -n $postgres_directory ]]; then run_postgres; fi
  if [[ -n $tigerbeetle ]]; then run_tigerbeetle; fi
done
