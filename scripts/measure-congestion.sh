#!/usr/bin/env bash
# Runs `chunkpay bench` through a link that carries a fixed number of packets a
# second in each direction and drops the rest. The service, the viewers and the
# router between them each get a network namespace.
# It needs Linux, root and iproute2.
#
# QUEUE_MS is the length of the router's queue, and SETUP_SECONDS the time to second 0.
#
# Usage: scripts/measure-congestion.sh CHUNKPAY_BINARY PACKETS_PER_SECOND WORKLOAD [OPTIONS OF bench]
set -euo pipefail

chunkpay=$1 packet_rate=$2
shift 2
readonly service=chunkpay-service-$$ viewers=chunkpay-viewers-$$ router=chunkpay-router-$$ host=192.0.2.1
# The link is unlimited while the initial viewers connect.
readonly setup_seconds=${SETUP_SECONDS:-40} packet_size=1514
CHUNKPAY_DIR=$(mktemp -d)
export CHUNKPAY_DIR
trap 'kill $(jobs -p); wait; ip netns del $service; ip netns del $viewers; ip netns del $router; rm -rf "$CHUNKPAY_DIR"' EXIT

# Arguments: a new namespace, the router's device for it, and its /24 prefix.
attach_namespace() {
  ip netns add "$1"
  ip link add uplink netns "$1" gso_max_segs 1 type veth peer name "$2" netns $router
  ip -n "$1" address add "$3.1/24" dev uplink
  ip -n $router address add "$3.254/24" dev "$2"
  ip -n "$1" link set lo up
  ip -n "$1" link set uplink up
  ip -n $router link set "$2" up
  ip -n "$1" route add default via "$3.254"
}

ip netns add $router
ip netns exec $router sysctl -q net.ipv4.ip_forward=1
attach_namespace $service to-service 192.0.2
attach_namespace $viewers to-viewers 198.51.100
ip netns exec $viewers sysctl -q net.ipv4.ip_local_port_range="1024 65535"

"$chunkpay" init --brokers $host,$host,$host --gateways $host,$host,$host,$host --origin $host:7080 >/dev/null
ip netns exec $service "$chunkpay" up >/dev/null &
until ip netns exec $service "$chunkpay" status >/dev/null 2>&1; do sleep 1; done

ip netns exec $viewers "$chunkpay" bench "$@" --start-at $(($(date +%s) + setup_seconds)) &
bench_pid=$!
sleep $((setup_seconds - 1))
for device in to-service to-viewers; do
  # With mpu, every packet counts as a full one.
  tc -n $router qdisc add dev $device root handle 1: tbf rate $((packet_rate * packet_size))bps \
    mpu $packet_size burst $((packet_rate * packet_size / 50)) latency 1s
  tc -n $router qdisc add dev $device parent 1: pfifo limit $((packet_rate * ${QUEUE_MS:-100} / 1000))
done
wait $bench_pid || true
for device in to-service to-viewers; do echo "$device:$(tc -n $router -s qdisc show dev $device root | grep Sent)"; done
