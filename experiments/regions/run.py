#!/usr/bin/env python3
"""Run `chunkpay bench` against brokers in the regions a, b and c, each a network namespace, and optionally lose one.

It needs root, iproute2, and the binaries of cmd/chunkpay and experiments/regions. See journal/decisions/zones.md.
"""
import argparse
import json
import os
import ssl
import subprocess
import sys
import threading
import time
import urllib.request
from pathlib import Path

ZONES = "abc"
DIRECTORY = Path("/dev/shm/run")
LOSS_SECOND, REPLACEMENT_DELAY_S = 20, 120


def run_shell(command: str) -> str:
    return subprocess.run(command, shell=True, check=True, stdout=subprocess.PIPE, text=True).stdout.strip()


def format_host(zone: str) -> str:
    return f"10.9.{ZONES.index(zone) + 1}.1"


class Cluster:
    """The operator and the viewers are in this process's namespace, which is near every region."""

    def __init__(self, options: argparse.Namespace) -> None:
        self.binary, self.processes = options.binary, {}
        self.relay = subprocess.Popen(
            [options.relay, *options.round_trips.split(",")], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
        self.relay.stdout.readline()
        for site, name in enumerate(["viewers", *ZONES]):
            prefix = f"ip -n {name}" if site else "ip"
            if site:
                run_shell(f"ip netns add {name}; ip link set site{site} netns {name}")
            run_shell(f"{prefix} link set lo up; {prefix} link set site{site} up txqueuelen 10000")
            run_shell(f"{prefix} address add 10.9.{site}.1/16 dev site{site}")
        run_shell("sysctl net.ipv4.ip_local_port_range='10000 65535'")
        self.zones = {f"broker-{index + 1}": zone for index, zone in enumerate(options.brokers)}
        self.zones |= {f"gateway-{index + 1}": zone for index, zone in enumerate(options.gateways)}
        brokers = ",".join(f"{format_host(zone)}@{zone}" for zone in options.brokers)
        gateways = ",".join(map(format_host, options.gateways))
        self.run_command(f"init --brokers {brokers} --gateways {gateways} --stun none")

    def run_command(self, arguments: str) -> str:
        return run_shell(f"{self.binary} --dir {DIRECTORY}/cluster {arguments}")

    def start_process(self, name: str, arguments: list[str], prefix: tuple[str, ...] = ()) -> None:
        with open(DIRECTORY / f"{name}.log", "a") as log:
            command = [*prefix, self.binary, *arguments, "--dir", f"{DIRECTORY}/cluster"]
            self.processes[name] = subprocess.Popen(command, stdout=log, stderr=log)

    def start_node(self, name: str) -> None:
        role, node_id = name.split("-")
        flags = ["--shared-directory", "--processes", "1"] if role == "gateway" else []
        self.start_process(name, [role, "--id", node_id, *flags], ("nsenter", f"--net=/run/netns/{self.zones[name]}"))

    def kill_process(self, name: str) -> None:
        """A broker also loses its runtime record, as with a reboot or a new pod."""
        self.processes[name].kill()
        self.processes[name].wait()
        if name.startswith("broker"):
            for record in Path("/dev/shm").glob(f"chunkpay*/*-{name.split('-')[1]}"):
                record.unlink()
                print("removed", record)

    def cut_off(self, zone: str | None) -> None:
        print(ZONES.index(zone) + 1 if zone else -1, file=self.relay.stdin, flush=True)

    def measure_stall(self, zone: str) -> float:
        """Return the time until the first broker of zone has acknowledged new deposits to every shard."""
        start, end_times = time.monotonic(), []
        context = ssl.create_default_context(cafile=DIRECTORY / "cluster/keys/ca.crt")
        headers = {"Authorization": "Bearer " + self.token, "Content-Type": "application/json"}

        def send_deposits() -> None:
            reference = time.time_ns()
            items = [{"account": f"probe-{n}", "amount": 1, "class": "cash", "reference": f"{reference}-{n}"} for n in range(200)]
            request = urllib.request.Request(f"https://{format_host(zone)}:7101/v1/deposits", json.dumps({"items": items}).encode(), headers)
            try:
                with urllib.request.urlopen(request, context=context, timeout=20) as response:
                    if all(result["code"] == "ok" for result in json.load(response)["results"]):
                        end_times.append(time.monotonic())
            except OSError:
                pass  # A later attempt follows.

        while not end_times and time.monotonic() < start + 30:
            threading.Thread(target=send_deposits, daemon=True).start()
            time.sleep(0.25)
        return min(end_times, default=float("inf")) - start

    def print_status(self) -> None:
        print(self.run_command("status || true").split("\n\n", 1)[1], flush=True)


def lose_zone(cluster: Cluster, options: argparse.Namespace, wait_until) -> None:
    survivors = [zone for zone in ZONES if zone != options.lose]
    stopped = [name for name, zone in cluster.zones.items() if zone == options.lose]
    wait_until(LOSS_SECOND)
    cluster.cut_off(options.lose)
    for name in stopped:
        cluster.kill_process(name)
    print(f"after the loss of {options.lose}, the ledger serves in {cluster.measure_stall(survivors[0]):.2f} s")
    wait_until(LOSS_SECOND + 20)
    cluster.print_status()
    if options.replace:
        wait_until(LOSS_SECOND + REPLACEMENT_DELAY_S)
        name = next(name for name, zone in cluster.zones.items() if zone == survivors[0])
        cluster.kill_process(name)
        print(f"after the loss of {name}, the ledger serves in {cluster.measure_stall(survivors[1]):.2f} s")
        time.sleep(10)
        cluster.start_node(name)
        time.sleep(10)
        cluster.print_status()
    wait_until(options.duration - 25)
    cluster.cut_off(None)
    for name in stopped:
        cluster.start_node(name)


def run_bench(cluster: Cluster, options: argparse.Namespace) -> dict:
    for name in cluster.zones:
        cluster.start_node(name)
    time.sleep(5)
    cluster.token = cluster.run_command("admin-token probe --roles billing")
    if options.leader_zones:
        cluster.run_command(f"settings --leader-zones {options.leader_zones}")
    workload = json.loads(options.workload.read_text())
    workload.update(duration_s=options.duration, seed=options.seed, events=workload["events"][:1])
    (DIRECTORY / "workload.json").write_text(json.dumps(workload))
    flags = f"--scale {options.scale} --accounts {options.accounts} --report {DIRECTORY}/report.json"
    flags += " --viewer-rtt 40ms --connect-delay 700ms --unreachable-pairs 0.2"
    cluster.start_process("bench", ["bench", f"{DIRECTORY}/workload.json", *flags.split()])
    while "initial viewers are paired" not in (log := (DIRECTORY / "bench.log").read_text()):
        if cluster.processes["bench"].poll() is not None:
            sys.exit(log)
        time.sleep(0.05)
    start = time.monotonic()
    if options.lose:
        lose_zone(cluster, options, lambda second: time.sleep(max(start + second - time.monotonic(), 0)))
    cluster.processes["bench"].wait(options.duration + 300)
    cluster.print_status()
    print(run_shell(f"grep -h 'short of CPU, and' {DIRECTORY}/broker-*.log || true"))
    return json.loads((DIRECTORY / "report.json").read_text())


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binary", type=os.path.abspath)
    parser.add_argument("relay", type=os.path.abspath)
    parser.add_argument("workload", type=Path, help="finale.json, of which the first event is kept")
    parser.add_argument("--round-trips", default="30ms,80ms,80ms", help="between a and b, a and c, and b and c")
    parser.add_argument("--brokers", default="abc", help="the region of each broker")
    parser.add_argument("--gateways", default="aa", help="the region of each gateway")
    parser.add_argument("--leader-zones")
    parser.add_argument("--lose", choices=ZONES, help=f"the region that falls silent at second {LOSS_SECOND}")
    parser.add_argument("--replace", action="store_true", help=f"reboot one more broker {REPLACEMENT_DELAY_S} s later")
    parser.add_argument("--scale", type=float, default=0.004)
    parser.add_argument("--accounts", type=int, default=0)
    parser.add_argument("--duration", type=int, default=95)
    parser.add_argument("--seed", type=int, default=1)
    options = parser.parse_args()
    if os.getpid() != 1:
        # Every process ends with the first one of the new PID namespace.
        os.execvp("unshare", ["unshare", "--net", "--pid", "--mount-proc", "--kill-child", sys.executable, *sys.argv])
    run_shell(f"mount -t tmpfs tmpfs /dev/shm; mount -t tmpfs tmpfs /run; mkdir {DIRECTORY}")
    report = run_bench(Cluster(options), options)
    for name in "first_commitment", "open", "redeem":
        print(name, report["latency_ms"][name])
    print("violations", sum(count or 0 for count in report["violations"].values()), "pending", report["counts"]["redemptions_pending"])
    print(report["load"], "generator lag", report["generator"]["lag_p99_ms"])


if __name__ == "__main__":
    main()
