#!/usr/bin/env bash
# Replaces the broker pods that differ from the chart's current template, one at a time.
# It evicts them, so the disruption budget refuses to stop a second broker.
#
# Usage: deploy/helm/roll-brokers.sh RELEASE [KUBECTL OPTIONS, such as --namespace pay]
set -euo pipefail

readonly release=${1:?name the Helm release} options=("${@:2}")
readonly set_name=statefulset/$release-broker
readonly selector=app.kubernetes.io/instance=$release,app.kubernetes.io/component=broker

run_kubectl() { kubectl ${options[@]+"${options[@]}"} "$@"; }
read_field() { run_kubectl get "$set_name" --output "jsonpath={$1}"; }

# print_once prints its argument unless the previous call has.
print_once() {
  [[ $1 == "${last_message-}" ]] || echo "$1"
  last_message=$1
}

# list_outdated_pods prints each pod with its readiness, those that are not ready first.
list_outdated_pods() {
  run_kubectl get pods --selector "$selector,controller-revision-hash!=$revision" \
    --output 'jsonpath={range .items[*]}{.metadata.name} {.status.conditions[?(@.type=="Ready")].status}{"\n"}{end}' | sort -k2
}

evict_pod() {
  run_kubectl create --raw "/api/v1/namespaces/$(read_field .metadata.namespace)/pods/$1/eviction" --filename - \
    <<<'{"apiVersion": "policy/v1", "kind": "Eviction", "metadata": {"name": "'"$1"'"}}'
}

run_kubectl wait "$set_name" --for "jsonpath={.status.observedGeneration}=$(read_field .metadata.generation)" >/dev/null
revision=$(read_field .status.updateRevision)
replica_count=$(read_field .spec.replicas)
while true; do
  outdated_pods=$(list_outdated_pods)
  read -r pod is_ready <<<"$outdated_pods"
  available_count=$(read_field .status.availableReplicas)
  if [[ $available_count != "$replica_count" && (-z $pod || $is_ready == True) ]]; then
    print_once "Waiting: $available_count of $replica_count brokers are available."
  elif [[ -z $pod ]]; then
    echo "Every broker is current."
    exit
  elif refusal=$(evict_pod "$pod" 2>&1); then
    print_once "Replacing $pod."
  else
    print_once "Waiting: $refusal"
  fi
  sleep 1
done
