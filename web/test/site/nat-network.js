// A small Internet of network namespaces, from which no packet leaves. The process that calls these functions is in the
// service's namespace, which also routes between the homes. Each home has a router with nftables, and one host.
import { execFileSync, spawn } from "node:child_process";
import { once } from "node:events";
import { writeFileSync } from "node:fs";
import { join } from "node:path";
import { runProgram } from "../cluster.js";

/** This name has an IPv4 and an IPv6 address. */
export const SERVICE_HOST = "service.test";
/** The flags of `unshare` for the service's namespace. Every process in it ends with the first. */
export const UNSHARE_FLAGS = [
  ...["--net", "--mount", "--pid", "--fork", "--kill-child", "--mount-proc"],
  ...(process.getuid?.() === 0 ? [] : ["--map-root-user"]),
];

const SYSCTL = "sysctl -qw net.ipv4.ip_forward=1 net.ipv6.conf.all.forwarding=1 net.ipv6.conf.default.accept_dad=0";

const runShell = (script) => execFileSync("sh", ["-ec", script], { encoding: "utf8" });

/** Sets up the service's namespace. */
export function createInternet() {
  runShell("mount -t tmpfs tmpfs /run");
  // Chromium adds a final dot to the name of a STUN server.
  const names = `${SERVICE_HOST} ${SERVICE_HOST}.`;
  writeFileSync("/run/hosts", `127.0.0.1 localhost\n203.0.113.1 ${names}\n2001:db8::1 ${names}\n`);
  writeFileSync("/run/resolv.conf", "nameserver 127.0.0.1\n");
  // Without a fixed MAC address, the bridge takes that of its lowest port. A new home would then cut off the others.
  runShell(`
    mount --bind /run/hosts /etc/hosts
    mount --bind /run/resolv.conf /etc/resolv.conf
    ${SYSCTL}
    ip link set lo up
    ip link add internet address 02:00:00:00:00:01 up type bridge mcast_snooping 0
    ip address add 203.0.113.1/24 dev internet
    ip address add 2001:db8::1/64 dev internet nodad`);
}

/** Returns the ruleset of a router whose host has the private IPv4 address `hostAddress`. */
function formatRuleset(nat, hostAddress) {
  return `table inet router {
    counter stun {}
    set contacted { type ipv4_addr; size 1024; flags dynamic; }
    chain input { type filter hook input priority 0; iifname wan meta l4proto udp drop; }
    chain forward {
      type filter hook forward priority 0
      iifname lan udp dport { 7400, 7401 } counter name stun
      ${nat === "blocked" ? "meta l4proto udp drop" : ""}
      iifname lan add @contacted { ip daddr }
      ct status dnat accept
      iifname wan ct state new drop
    }
    chain prerouting {
      type nat hook prerouting priority -100
      ${nat === "address-restricted" ? `iifname wan ip saddr @contacted meta l4proto udp dnat ip to ${hostAddress}` : ""}
    }
    chain postrouting {
      type nat hook postrouting priority 100
      oifname wan meta nfproto ipv4 masquerade ${nat === "symmetric" ? "fully-random" : ""}
    }
  }`;
}

export class Home {
  static #count = 0;
  #number = ++Home.#count;
  #router = `router${this.#number}`;
  #namespace = `host${this.#number}`;
  #hostAddress = `192.168.${this.#number}.2`;
  publicAddress = `203.0.113.${this.#number + 1}`;
  /** The command that runs its arguments on the host. */
  commandPrefix = ["ip", "netns", "exec", this.#namespace];

  /**
   * `nat` is "port-restricted", "symmetric", "address-restricted" or "blocked" (no UDP). `families` has 4, 6 or both,
   * and IPv6 is behind a stateful firewall. The host first gets `bridgeCount` bridges, as for containers.
   */
  constructor({ nat = "port-restricted", families = [4], bridgeCount = 0 } = {}) {
    const [number, router, host] = [this.#number, this.#router, this.#namespace];
    const prefix = `2001:db8:${number}::`;
    const bridges = Array.from(
      { length: bridgeCount },
      (_, index) =>
        `link add bridge${index} up type bridge\naddress add 172.${16 + number}.${index}.1/24 dev bridge${index}`,
    );
    runShell(`
      ip netns add ${router}
      ip netns add ${host}
      ip netns exec ${router} ${SYSCTL}
      ip netns exec ${host} sysctl -qw net.ipv6.conf.default.accept_dad=0
      echo '${["link set lo up", ...bridges].join("\n")}' | ip -n ${host} -batch -
      ip link add ${router} master internet up type veth peer name wan netns ${router}
      ip -n ${router} link add lan up type veth peer name uplink netns ${host}
      ip -n ${router} link set wan up
      ip -n ${host} link set uplink up
      ip -n ${router} address add ${this.publicAddress}/24 dev wan
      ip -n ${router} address add 192.168.${number}.1/24 dev lan
      ip -n ${router} address add 2001:db8::${number + 1}/64 dev wan nodad
      ip -n ${router} address add ${prefix}1/64 dev lan nodad
      ip -n ${router} route add ::/0 via 2001:db8::1
      ip route add ${prefix}/64 via 2001:db8::${number + 1}`);
    if (families.includes(4)) {
      runShell(`
        ip -n ${host} address add ${this.#hostAddress}/24 dev uplink
        ip -n ${host} route add default via 192.168.${number}.1`);
    }
    if (families.includes(6)) {
      runShell(`
        ip -n ${host} address add ${prefix}2/64 dev uplink nodad
        ip -n ${host} route add ::/0 via ${prefix}1`);
    }
    this.#setNat(nat);
  }

  /** Gives the home another public address and kind of NAT, which ends all its connections over IPv4. */
  changeNetwork(nat) {
    runShell(`ip -n ${this.#router} address delete ${this.publicAddress}/24 dev wan`);
    this.publicAddress = `203.0.113.${this.#number + 101}`;
    this.#setNat(nat);
    runShell(`ip -n ${this.#router} address add ${this.publicAddress}/24 dev wan`);
  }

  #setNat(nat) {
    const input = `flush ruleset\n${formatRuleset(nat, this.#hostAddress)}`;
    execFileSync("ip", ["netns", "exec", this.#router, "nft", "-f", "-"], { input });
  }

  /** Returns the number of datagrams that the host has sent to the STUN server's ports. */
  countStunRequests() {
    return Number(/packets (\d+)/.exec(runShell(`ip netns exec ${this.#router} nft list counter inet router stun`))[1]);
  }

  /** Requests each of `urls` from the host, and discards the responses. */
  async requestUrls(urls) {
    const [program, ...prefix] = this.commandPrefix;
    await runProgram(program, [...prefix, "curl", "-fsS", ...urls.flatMap((url) => ["-o", "/dev/null", url])]);
  }

  /** Returns a browser on the host, for `Viewer.open`. `name` is "chrome" or "firefox". */
  createBrowser(name = "chrome") {
    return {
      openUrl: (url) => {
        const [program, ...prefix] = this.commandPrefix;
        const command = [process.execPath, join(import.meta.dirname, "open-page.js"), name, url];
        const child = spawn(program, [...prefix, ...command], { stdio: ["pipe", "ignore", "inherit"] });
        const exit = once(child, "exit");
        return () => (child.stdin.end(), exit);
      },
    };
  }
}
