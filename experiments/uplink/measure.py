#!/usr/bin/env python3
"""Measures an uploader behind a shaped link with a deep queue. See journal/decisions/upload-rate.md.

    unshare --net experiments/uplink/measure.py ./chunkpay --mbit 5 --uploader native

It needs root, and a new network namespace, which is the uploader's home. Downloaders run
in a second one, behind a token bucket with 2 s of queue and a 40 ms round trip. A flow of
UDP probes shares the link. The browser modes need `npm run build` in web/.
"""

import argparse
import asyncio
import ctypes
import fcntl
import http.server
import json
import os
import re
import socket
import struct
import subprocess
import tempfile
import threading
import time
import urllib.request
from collections.abc import Callable
from pathlib import Path

HOME_IP, AUDIENCE_IP, PAGE_PORT, DEBUG_PORT = "10.9.0.1", "10.9.0.2", 9001, 9002
ONE_WAY_DELAY_S, CHUNK_BYTES, SEGMENT_COUNT = 0.02, 256 * 1024, 120
WARM_UP_S, MEASURE_S = 30, 60
PAGE = """<script type="module">
import { Seeder } from "/index.js";
const seeder = new Seeder({ ...OPTIONS, swarm: { ...OPTIONS.swarm, login: () => OPTIONS.token } });
setInterval(async () => {
  const { uploadedBytes, cacheBytes } = await seeder.getStatistics();
  const body = JSON.stringify({ uploaded_bytes: uploadedBytes, cache_bytes: cacheBytes, hidden: document.hidden });
  await fetch("/", { method: "POST", body });
}, 1000);
</script>"""

children: list[subprocess.Popen[str]] = []


def start_process(*command: str) -> subprocess.Popen[str]:
    children.append(subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL, text=True))
    return children[-1]


def start_thread(run: Callable[[], object]) -> None:
    threading.Thread(target=run, daemon=True).start()


def run_command(*command: str) -> str:
    return subprocess.run(command, check=True, stdout=subprocess.PIPE, text=True).stdout


def create_socket(namespace: str, kind: socket.SocketKind) -> socket.socket:
    def enter_namespace(path: str) -> None:
        with open(path) as file:
            assert ctypes.CDLL(None).setns(file.fileno(), 0) == 0, path

    with open("/proc/self/ns/net") as home:
        enter_namespace(namespace)
        created = socket.socket(socket.AF_INET, kind)
        enter_namespace(f"/proc/self/fd/{home.fileno()}")
    return created


def connect_namespaces(process_id: int, mbit: float, loop: asyncio.AbstractEventLoop) -> None:
    tunnels = [os.open("/dev/net/tun", os.O_RDWR) for _ in range(2)]
    for index, tunnel in enumerate(tunnels):
        fcntl.ioctl(tunnel, 0x400454CA, struct.pack("16sH", f"eth{index}".encode(), 0x1001))  # TUNSETIFF
    run_command("ip", "link", "set", "eth1", "netns", str(process_id))
    for prefix, device, address in [([], "eth0", HOME_IP), (["nsenter", "-n", "-t", str(process_id)], "eth1", AUDIENCE_IP)]:
        for line in ["link set lo up", f"addr add {address}/24 dev {device}", f"link set {device} up", f"route add default dev {device}"]:
            run_command(*prefix, "ip", *line.split())
    run_command(*f"tc qdisc add dev eth0 root tbf rate {mbit}mbit burst 4000 latency 2s".split())
    for source, target in [tunnels, tunnels[::-1]]:
        loop.add_reader(source, lambda s=source, t=target: loop.call_later(ONE_WAY_DELAY_S, os.write, t, os.read(s, 2048)))


def forward_port(namespace: str, port: int) -> None:
    """Lets the audience reach a loopback port of the cluster, off the shaped link."""
    listener = create_socket(namespace, socket.SOCK_STREAM)
    listener.bind(("127.0.0.1", port))
    listener.listen()

    def copy_stream(source: socket.socket, target: socket.socket) -> None:
        with source:
            while data := source.recv(1 << 16):
                target.sendall(data)

    def accept_connections() -> None:
        while True:
            ends = [listener.accept()[0], socket.create_connection(("127.0.0.1", port))]
            for source, target in [ends, ends[::-1]]:
                start_thread(lambda s=source, t=target: copy_stream(s, t))

    start_thread(accept_connections)


def measure_round_trips(namespace: str, duration_s: float) -> list[float]:
    """Returns the sorted round trips of 20 probes a second, in milliseconds."""
    server, client = create_socket(namespace, socket.SOCK_DGRAM), socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
    server.bind((AUDIENCE_IP, 0))
    round_trips: list[float] = []

    def echo_probes() -> None:
        while True:
            server.sendto(*server.recvfrom(64))

    def receive_echoes() -> None:
        while True:
            sent_at = float(client.recv(64))
            round_trips.append(1000 * (time.monotonic() - sent_at))

    start_thread(echo_probes)
    start_thread(receive_echoes)
    for _ in range(int(20 * duration_s)):
        client.sendto(str(time.monotonic()).encode(), server.getsockname())
        time.sleep(0.05)
    return sorted(round_trips)


def follow_status(process: subprocess.Popen[str]) -> dict[str, object]:
    status: dict[str, object] = {}
    start_thread(lambda: [status.update(json.loads(line), at=time.monotonic()) for line in process.stdout])
    return status


def start_browser(directory: Path, options: dict[str, object]) -> dict[str, object]:
    status: dict[str, object] = {}
    library = Path(__file__).parents[2] / "web" / "dist"

    class Handler(http.server.SimpleHTTPRequestHandler):
        def translate_path(self, path: str) -> str:
            return str(directory / "page.html" if path == "/" else library / Path(path).name)

        def do_POST(self) -> None:
            status.update(json.loads(self.rfile.read(int(self.headers["Content-Length"]))), at=time.monotonic())
            self.send_response(204)
            self.end_headers()

        def log_message(self, *_: object) -> None:
            pass

    (directory / "page.html").write_text(PAGE.replace("OPTIONS", json.dumps(options).join("()")))
    start_thread(http.server.ThreadingHTTPServer(("127.0.0.1", PAGE_PORT), Handler).serve_forever)
    flags = "--headless=new --no-sandbox --ignore-certificate-errors --disable-features=WebRtcHideLocalIpsWithMdns"
    flags += f" --disable-background-networking --disable-component-update --remote-debugging-port={DEBUG_PORT}"
    start_process("chromium", *flags.split(), f"--user-data-dir={directory / 'profile'}", f"http://127.0.0.1:{PAGE_PORT}/")
    return status


def wait_until(condition: Callable[[], object]) -> None:
    deadline = time.monotonic() + 90
    while not condition():
        assert time.monotonic() < deadline, "timeout after 90 s"
        time.sleep(0.2)


def play_title(namespace: str, status: dict[str, object]) -> None:
    wait_until(lambda: status.get("connected"))
    port, started_at = int(re.findall(r":(\d+)/", str(status["url"]))[0]), time.monotonic()
    for index in range(SEGMENT_COUNT):
        time.sleep(max(started_at + index - time.monotonic(), 0))
        with create_socket(namespace, socket.SOCK_STREAM) as player:
            player.connect(("127.0.0.1", port))
            player.sendall(f"GET /{index}.ts HTTP/1.0\r\nHost: 127.0.0.1:{port}\r\n\r\n".encode())
            while player.recv(1 << 20):
                pass


def publish_title(chunkpay: Callable[..., list[str]], directory: Path) -> str:
    """Publishes 8.4 Mbit/s of random bytes, lists them as a premiere, and returns the publisher's key."""
    (title := directory / "title").mkdir()
    for index in range(SEGMENT_COUNT):
        (title / f"{index}.ts").write_bytes(os.urandom(4 * CHUNK_BYTES))
    segments = "".join(f"#EXTINF:1,\n{index}.ts\n" for index in range(SEGMENT_COUNT))
    key = '#EXT-X-KEY:METHOD=AES-128,URI="https://keys.example.com/title"'
    (title / "index.m3u8").write_text(f"#EXTM3U\n#EXT-X-TARGETDURATION:1\n{key}\n{segments}#EXT-X-ENDLIST\n")
    published = json.loads(run_command(*chunkpay("publish", str(title), "--name", "title", "--json")))
    run_command(*chunkpay("premiere", "title", "--release-at", str(int(time.time()) + 45)))
    return published["publisher_key"]


def run_experiment(arguments: argparse.Namespace, directory: Path) -> None:
    def chunkpay(*words: str) -> list[str]:
        return [arguments.executable, *words, "--dir", str(directory / "cluster")]

    audience = start_process("unshare", "--net", "sleep", "infinity")
    namespace, loop = f"/proc/{audience.pid}/ns/net", asyncio.new_event_loop()
    wait_until(lambda: os.readlink(namespace) != os.readlink("/proc/self/ns/net"))
    connect_namespaces(audience.pid, arguments.mbit, loop)
    start_thread(loop.run_forever)
    cluster, banner = start_process(*chunkpay("up")), ""
    while "is ready" not in banner or "http://" not in banner:
        banner += cluster.stdout.readline()
    for port in set(re.findall(r"127\.0\.0\.1:(\d+)", banner)):
        forward_port(namespace, int(port))
    publisher_key = publish_title(chunkpay, directory)
    if arguments.uploader == "native":
        status = follow_status(start_process(*chunkpay("seed", "--account", "home", "--upload-mbit", "100", "--json")))
    else:
        status = start_browser(directory, {
            "titlesUrl": re.findall(r"http://[\d.:]+", banner)[0] + "/titles/", "publisherKey": publisher_key,
            "swarm": {"gatewayUrl": re.findall(r"gateway.*?(https://\S+)", banner)[0], "account": "home"},
            "token": run_command(*chunkpay("login-token", "home")).strip(), "settings": {"upload": True, "seed": True},
        })
    wait_until(lambda: status.get("cache_bytes") == 4 * SEGMENT_COUNT * CHUNK_BYTES)
    if arguments.uploader == "hidden":
        urllib.request.urlopen(urllib.request.Request(f"http://127.0.0.1:{DEBUG_PORT}/json/new?about:blank", method="PUT"))
        wait_until(lambda: status["hidden"])
    idle = measure_round_trips(namespace, 3)
    for index in range(arguments.downloaders):
        run_command(*chunkpay("deposit", f"viewer{index}", "5000000", "--class", "allowance"))
        watch = chunkpay("watch", "title", "--account", f"viewer{index}", "--upload-mbit", "0", "--json")
        viewer = follow_status(start_process("nsenter", f"--net={namespace}", *watch))
        start_thread(lambda v=viewer: play_title(namespace, v))
    ramp, first = measure_round_trips(namespace, WARM_UP_S), dict(status)
    loaded, last = measure_round_trips(namespace, MEASURE_S), dict(status)
    mbit = 8 * (last["uploaded_bytes"] - first["uploaded_bytes"]) / (last["at"] - first["at"]) / 1e6
    base = idle[len(idle) // 2]
    added = ", ".join(f"p{rank} {loaded[(len(loaded) - 1) * rank // 100] - base:.0f}" for rank in [50, 95, 99, 100])
    print(f"{arguments.uploader}, {arguments.mbit} Mbit/s, {arguments.downloaders} downloaders: chunks take {mbit / arguments.mbit:.0%} of the link;")
    print(f"  ms added to {base:.0f}: {added}; at most {ramp[-1] - base:.0f} while starting; load {os.getloadavg()[0]:.0f}")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("executable")
    parser.add_argument("--mbit", type=float, default=5)
    parser.add_argument("--downloaders", type=int, default=4)
    parser.add_argument("--uploader", choices=["native", "visible", "hidden"], default="native")
    arguments = parser.parse_args()
    assert [name for _, name in socket.if_nameindex()] == ["lo"], "run this under `unshare --net`"
    threading.excepthook = lambda _: None  # Connections break when the processes end.
    with tempfile.TemporaryDirectory(ignore_cleanup_errors=True) as directory:
        try:
            run_experiment(arguments, Path(directory))
        finally:
            for child in reversed(children):
                child.terminate()
                child.wait()


if __name__ == "__main__":
    main()
