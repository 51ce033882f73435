// Peers with their default network settings: a browser hides its addresses behind mDNS names, and the Java binding
// offers no loopback address. So this file runs itself again in a network namespace, from which no packet leaves.
import assert from "node:assert/strict";
import { spawn } from "node:child_process";
import { once } from "node:events";
import { join } from "node:path";
import { createInterface } from "node:readline";
import { describe, test } from "node:test";
import { CHROMIUM_FLAGS, findProgram, findSkipReason, launchBrowser } from "./browser.js";
import { CHUNK_BYTES, runProgram, waitUntil, WEB_DIRECTORY } from "./cluster.js";
import { Site } from "./site/site.js";
import { publishTitle } from "./site/titles.js";

const JAVA_PEER = join(WEB_DIRECTORY, "../scripts/run-java-peer.sh");
const NETWORK_SETUP = [
  "ip link set lo up",
  "ip link add lan0 type veth peer name lan1",
  "ip address add 192.168.77.1/24 dev lan0",
  "ip link set lan0 up",
  "ip link set lan1 up",
  "ip route add default dev lan0",
];
const VIEWER = { title: "simple", hasOwnNetwork: true };
const BUYER = { ...VIEWER, bufferSeconds: 10, isFunded: true };

/** Each runs inside a namespace, and returns its result as JSON. */
const SCENARIOS = {
  /** Returns the addresses of the candidates that the uploader received. */
  async browsers(site, browser) {
    const uploader = await (
      await site.createViewer({ ...VIEWER, options: { settings: { upload: true } } })
    ).open(browser);
    await uploader.waitUntil(
      "it has buffered",
      ({ bufferedEnd, statistics }) => bufferedEnd > 70 && statistics?.connected,
    );
    await uploader.page.evaluate(() => {
      const { setRemoteDescription } = RTCPeerConnection.prototype;
      window.addresses = [];
      RTCPeerConnection.prototype.setRemoteDescription = function (description) {
        window.addresses.push(...description.sdp.match(/a=candidate:.*/g).map((line) => line.split(" ")[4]));
        return setRemoteDescription.call(this, description);
      };
    });
    const buyer = await (await site.createViewer(BUYER)).open(browser);
    await Promise.all([buyer.waitForStatistic("peerBytes", 4 * CHUNK_BYTES), uploader.waitForStatistic("earned", 1)]);
    return uploader.page.evaluate(() => window.addresses);
  },

  /** Returns what the page spent, and the cash of the Java peer. */
  async java(site, browser) {
    const { cluster } = site;
    const options = {
      gatewayUrl: cluster.gatewayUrls[0],
      caFile: join(cluster.directory, "keys", "ca.crt"),
      publisherKey: cluster.publisherKey,
      account: "phone",
      loginToken: (await cluster.run("login-token", "phone")).token,
      directory: join(cluster.directory, "phone"),
      title: "simple",
      titleUrl: `${cluster.originUrl}/titles/simple/`,
      upload: true,
    };
    const phone = spawn(
      JAVA_PEER,
      Object.entries(options).map((option) => option.join("=")),
      { stdio: ["pipe", "pipe", "inherit"] },
    );
    const exit = once(phone, "exit");
    let status, spent;
    createInterface(phone.stdout).on("line", (line) => (status = JSON.parse(line)));
    try {
      await waitUntil("the Java peer is connected", () => status?.connected, 180_000);
      for (let number = 1; number <= 40; number++) {
        const response = await fetch(new URL(`chunk-stream0-${String(number).padStart(5, "0")}.m4s`, status.url));
        assert.ok((await response.arrayBuffer()).byteLength > CHUNK_BYTES);
      }
      const buyer = await (await site.createViewer({ ...BUYER, player: "shaka", format: "dash" })).open(browser);
      await buyer.waitForStatistic("peerBytes", 4 * CHUNK_BYTES);
      await buyer.waitForPosition(buyer.state.bufferedEnd);
      ({ spent } = await buyer.close());
    } finally {
      phone.stdin.end();
      await exit;
    }
    return { spent, cash: (await cluster.run("balance", "phone")).cash };
  },
};

async function runScenario(name) {
  const site = await Site.start();
  const browser = await launchBrowser("chrome", { acceptInsecureCerts: true, args: CHROMIUM_FLAGS });
  try {
    await publishTitle(site.cluster, VIEWER.title);
    console.log(JSON.stringify(await SCENARIOS[name](site, browser)));
  } finally {
    await site.stop();
    await browser.close();
  }
}

async function runInNamespace(name) {
  const unshareFlags = process.getuid() === 0 ? ["--net"] : ["--net", "--map-root-user"];
  const command = [
    "sh",
    "-c",
    `${NETWORK_SETUP.join(" && ")} && exec "$@"`,
    "sh",
    process.execPath,
    import.meta.filename,
    name,
  ];
  return JSON.parse((await runProgram("unshare", [...unshareFlags, ...command])).stdout);
}

const requireProgram = (name) => process.env.CI !== "true" && !findProgram([name]) && `${name} is not installed`;

if (process.argv[2] in SCENARIOS) {
  await runScenario(process.argv[2]);
} else {
  describe("on a local network", { skip: findSkipReason("chrome") || requireProgram("ip"), concurrency: true }, () => {
    test("two browsers pair by mDNS names", async () => {
      const addresses = await runInNamespace("browsers");
      assert.ok(addresses.length > 0 && addresses.every((address) => address.endsWith(".local")), `${addresses}`);
    });

    test("Shaka on DASH buys from the Java binding", { skip: requireProgram("javac") }, async () => {
      // The first build downloads gobind, which it cannot do inside the namespace.
      await runProgram(JAVA_PEER);
      const { spent, cash } = await runInNamespace("java");
      assert.ok(spent > 0);
      assert.equal(cash, 0.9 * spent);
    });
  });
}
