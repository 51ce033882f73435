// A browser hides its addresses behind mDNS names unless the page may use the camera. Resolving them takes multicast,
// so this file runs itself again in a network namespace, from which no packet leaves.
import assert from "node:assert/strict";
import { test } from "node:test";
import { CHROMIUM_FLAGS, findProgram, findSkipReason, launchBrowser } from "./browser.js";
import { CHUNK_BYTES, runProgram } from "./cluster.js";
import { Site } from "./site/site.js";
import { publishTitle } from "./site/titles.js";

const INNER_FLAG = "--in-namespace";
const NETWORK_SETUP = [
  "ip link set lo up",
  "ip link add lan0 type veth peer name lan1",
  "ip address add 192.168.77.1/24 dev lan0",
  "ip link set lan0 up",
  "ip link set lan1 up",
  "ip route add default dev lan0",
];

/** Returns the addresses of the candidates that the uploader received. */
async function trade() {
  const site = await Site.start();
  const browser = await launchBrowser("chrome", { acceptInsecureCerts: true, args: CHROMIUM_FLAGS });
  try {
    await publishTitle(site.cluster, "simple");
    const config = { title: "simple", hasOwnNetwork: true };
    const uploader = await (
      await site.createViewer({ ...config, options: { settings: { upload: true } } })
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
    const buyer = await (await site.createViewer({ ...config, bufferSeconds: 10, isFunded: true })).open(browser);
    await Promise.all([buyer.waitForStatistic("peerBytes", 4 * CHUNK_BYTES), uploader.waitForStatistic("earned", 1)]);
    return await uploader.page.evaluate(() => window.addresses);
  } finally {
    await site.stop();
    await browser.close();
  }
}

if (process.argv.includes(INNER_FLAG)) {
  console.log(JSON.stringify(await trade()));
} else {
  const skip = findSkipReason("chrome") || (process.env.CI !== "true" && !findProgram(["ip"]) && "ip is not installed");
  test("two browsers with their default settings pair by mDNS names", { skip }, async () => {
    const script = `${NETWORK_SETUP.join(" && ")} && exec "$@"`;
    const unshareFlags = process.getuid() === 0 ? ["--net"] : ["--net", "--map-root-user"];
    const command = ["sh", "-c", script, "sh", process.execPath, import.meta.filename, INNER_FLAG];
    const addresses = JSON.parse((await runProgram("unshare", [...unshareFlags, ...command])).stdout);
    assert.ok(addresses.length > 0 && addresses.every((address) => address.endsWith(".local")), `${addresses}`);
  });
}
