#!/usr/bin/env bash
# Gives each broker the zone of the node on which its pod runs. It needs CHUNKPAY_DIR, and a cluster that serves.
#
# Usage: deploy/helm/set-zones.sh RELEASE [KUBECTL OPTIONS, such as --namespace pay]
set -euo pipefail

readonly release=${1:?name the Helm release} options=("${@:2}")
readonly selector=app.kubernetes.io/instance=$release,app.kubernetes.io/component=broker

run_kubectl() { kubectl ${options[@]+"${options[@]}"} "$@"; }

exit_with_error() {
  echo "$1" >&2
  exit 1
}

status=$(chunkpay status)
pods=$(run_kubectl get pods --selector "$selector" \
  --output 'jsonpath={range .items[*]}{.metadata.name} {.spec.nodeName}{"\n"}{end}')
[[ -n $pods ]] || exit_with_error "The release $release has no broker pod."
ids=() zones=()
while read -r pod node; do
  [[ -n $node ]] || exit_with_error "$pod has no node yet."
  zone=$(run_kubectl get node "$node" --output 'jsonpath={.metadata.labels.topology\.kubernetes\.io/zone}')
  [[ -n $zone ]] || exit_with_error "The node $node of $pod has no label topology.kubernetes.io/zone."
  id=$(awk -v prefix="$pod." 'index($2, prefix) == 1 && sub(/^broker-/, "", $1) { print $1 }' <<<"$status")
  [[ -n $id ]] || exit_with_error "No broker has the address of $pod."
  ids+=("$id") zones+=("$zone")
done <<<"$pods"

for index in "${!ids[@]}"; do
  chunkpay broker set-zone "${ids[index]}" "${zones[index]}"
done
