#!/usr/bin/env bash
# Runs the first section of docs/deployment.md, as they are written, on simulated
# hosts. Each host has its own network, host name, users, /var/lib and /dev/shm, and
# two cores. Scripts stand in for ssh, scp and systemctl. It needs Linux, root and iproute2.
#
# Usage: scripts/rehearse-deployment.sh CHUNKPAY_BINARY [FURTHER COMMANDS FOR THE OPERATOR]
set -euo pipefail

binary=$(realpath "$1")
recipe=$(awk '/^## / && section++ {exit} /^ *```/ {inside = !inside; next} inside' "$(dirname "$0")/../docs/deployment.md")
readonly hosts=(operator vault db{1..4} edge{1..8} stun{1..2}) switch=chunkpay-switch-$$
REHEARSAL=$(mktemp -d)
export REHEARSAL
chmod 755 "$REHEARSAL"
# A host's first process is that of its PID namespace, whose other processes end with it.
trap 'kill -9 $(cat "$REHEARSAL"/*/pid); wait; ip netns del $switch; rm -rf "$REHEARSAL"' EXIT

mkdir "$REHEARSAL/bin"
cat >"$REHEARSAL/bin/ssh" <<'END'
#!/bin/bash
exec nsenter --target "$(cat "$REHEARSAL/${1#root@}/pid")" --all env -u CHUNKPAY_DIR bash -c "${*:2}"
END
cat >"$REHEARSAL/bin/scp" <<'END'
#!/bin/bash
ssh "${2%%:*}" "install /dev/stdin ${2#*:}$(basename "$1")" <"$1"
END
cat >"$REHEARSAL/bin/systemctl" <<'END'
#!/bin/bash
[ "$1" = enable ] || exit 0
service=${*: -1}
unit=$(sed "s/%i/${service#*@}/g" "/etc/systemd/system/${service/@*/@}.service")
read_setting() { sed -n "s/^$1=//p" <<<"$unit"; }
for file in $(read_setting EnvironmentFile); do set -a; . "$file"; set +a; done
setsid -f taskset -c 0,1 setpriv --reuid "$(read_setting User)" --regid "$(read_setting User)" --clear-groups \
  --inh-caps +net_bind_service --ambient-caps +net_bind_service $(read_setting ExecStart) </dev/null &>"/var/lib/$service.log"
END
chmod +x "$REHEARSAL"/bin/*
export PATH=$REHEARSAL/bin:/usr/local/bin:/usr/sbin:/usr/bin:/sbin:/bin

for index in "${!hosts[@]}"; do
  echo "192.0.2.$((index + 1)) ${hosts[index]}"
  [[ ${hosts[index]} != edge* ]] || echo "192.0.2.$((index + 1)) peers.example.com"
done >"$REHEARSAL/hosts"
ip netns add $switch
ip -n $switch link add bridge type bridge
ip -n $switch link set bridge up

for index in "${!hosts[@]}"; do
  host=${hosts[index]} root=$REHEARSAL/${hosts[index]}
  mkdir -p "$root"/{etc,work,lib,bin}
  # The operator stays in this PID namespace, so that it can enter the others.
  process_options=--pid
  [ "$host" != operator ] || process_options=
  unshare --net --mount --uts $process_options --fork sleep infinity 2>/dev/null &
  until pgrep --parent $! >"$root/pid"; do sleep 0.05; done
  ip -n $switch link add "$host" master bridge up type veth peer name uplink netns "$(cat "$root/pid")"
  ssh "$host" "set -e; hostname $host; mount -t proc proc /proc; mount -t tmpfs tmpfs /dev/shm
    mount -t overlay overlay -o lowerdir=/etc,upperdir=$root/etc,workdir=$root/work /etc
    mount --bind $root/lib /var/lib; mount --bind $root/bin /usr/local/bin; cat $REHEARSAL/hosts >>/etc/hosts
    ip link set lo up; ip link set uplink up; ip address add 192.0.2.$((index + 1))/24 dev uplink"
done

install "$binary" "$REHEARSAL/operator/bin/chunkpay"
ssh operator "set -exo pipefail; cd /var/lib
$recipe
${2:-chunkpay balance alice}"
