// Pages that reach two gateways through one address, with the nginx recipe of deploy/.
import assert from "node:assert/strict";
import { spawn } from "node:child_process";
import { once } from "node:events";
import { readFile, writeFile } from "node:fs/promises";
import { connect, createServer } from "node:net";
import { join } from "node:path";
import { after, before, describe, test } from "node:test";
import { findProgram, findSkipReason, launchBrowser, Player } from "./browser.js";
import { ALLOWANCE, CHUNK_BYTES, Cluster, waitUntil, WEB_DIRECTORY } from "./cluster.js";

const NGINX = findProgram(["nginx"]);
const skip = findSkipReason("chrome") || (process.env.CI !== "true" && !NGINX && "nginx is not installed");

async function findFreePort() {
  const server = createServer().listen(0, "127.0.0.1");
  await once(server, "listening");
  const { port } = server.address();
  await once(server.close(), "close");
  return port;
}

/** Starts one nginx process, which takes the cluster's gateways in turn. */
async function startNginx(cluster) {
  const { directory, gatewayUrls } = cluster;
  const port = await findFreePort();
  const recipe = (await readFile(join(WEB_DIRECTORY, "../deploy/nginx.conf"), "utf8"))
    .replace(/edge(\d):443/g, (_, number) => new URL(gatewayUrls[number - 1]).host)
    .replace("listen 443", `listen 127.0.0.1:${port}`)
    .replaceAll("/etc/ssl/chunkpay", join(directory, "keys"));
  const paths = ["client_body", "proxy", "fastcgi", "uwsgi", "scgi"].map((name) => `${name}_temp_path ${directory};`);
  const path = join(directory, "nginx.conf");
  await writeFile(
    path,
    `daemon off; master_process off; pid ${path}.pid; events {} http { access_log off; ${paths.join(" ")}\n${recipe} }`,
  );
  const child = spawn(NGINX, ["-e", "stderr", "-c", path], { stdio: "inherit" });
  await waitUntil("nginx listens", () => {
    const socket = connect(port, "127.0.0.1");
    return once(socket, "connect").then(
      () => socket.destroy(),
      () => false,
    );
  });
  return { child, url: `wss://127.0.0.1:${port}/v1/connect` };
}

describe("pages behind round-robin nginx", { skip }, () => {
  const players = [];
  let cluster, browser, nginx;

  before(async () => {
    cluster = await Cluster.start();
    nginx = await startNginx(cluster);
    browser = await launchBrowser("chrome", { acceptInsecureCerts: true });
  });
  after(async () => {
    await browser?.close();
    nginx?.child.kill();
    await cluster?.stop();
  });

  const toggleUpload = (player) => player.page.$eval("#upload", (control) => control.click());

  /** Adds a funded page that uploads, and plays from `seconds` on. */
  async function addPlayer(seconds) {
    const account = `viewer${players.length}`;
    await cluster.grantAllowance(account);
    const prepare = (page) =>
      page.evaluateOnNewDocument((url) => {
        window.WebSocket = class extends WebSocket {
          constructor(_, protocols) {
            super(url, protocols);
          }
        };
      }, nginx.url);
    const player = await Player.open(browser, cluster, account, { prepare });
    players.push(player);
    await toggleUpload(player);
    await player.playFrom(seconds);
    await player.waitForConnection();
    return player;
  }

  const countConnections = () =>
    Promise.all(cluster.gatewayAdminUrls.map((url) => cluster.readGatewayMetric("connections", [url])));

  test("two pages on different gateways pair and pay", async () => {
    const uploader = await addPlayer(20);
    await uploader.bufferInterval(20, 170);
    const payer = await addPlayer(20);
    await Promise.all([payer.waitForGrowth("peerBytes", 4 * CHUNK_BYTES), uploader.waitForGrowth("earned", 1)]);
    assert.deepEqual(await countConnections(), [1, 1]);
  });

  test("a pair forms through a neighbour", async () => {
    // Each page buys from those before it, which can then introduce each other.
    while (players.length < 5) await (await addPlayer(20)).waitForGrowth("spent", 1);
    // The last page fills its three slots while only the first three upload, so its reserve is among the others.
    const standbyPlayers = players.slice(3);
    await Promise.all(standbyPlayers.map(toggleUpload));
    const last = await addPlayer(20);
    await last.waitForGrowth("spent", 1);
    await last.waitUntil(
      "it has three uploaders or a relayed one",
      () => window.statistics.uploaderCount >= 3 || window.statistics.relayedPairCount > 0,
    );
    await Promise.all(standbyPlayers.map(toggleUpload));
    assert.deepEqual(await countConnections(), [3, 3]);
    await last.waitUntil("it has an uploader in reserve", () => window.statistics.standbyCount > 0);
    // The reserve replaces an uploader that stops.
    for (const player of players.slice(0, 3)) {
      if ((await last.getStatistics()).relayedPairCount > 0) break;
      await toggleUpload(player);
      await player.waitUntil("it has stopped uploading", () => window.statistics.downloaderCount === 0);
      await last.waitForPlayback(2);
    }
    assert.ok((await last.getStatistics()).relayedPairCount > 0);
    await last.waitForGrowth("peerBytes", CHUNK_BYTES);
  });

  test("the ledger has what the pages paid and earned", async () => {
    const totals = [];
    for (const player of players.toReversed()) totals.unshift(await player.close());
    for (const [index, { account }] of players.entries()) {
      const { cash, allowance } = await cluster.waitForSettlement(account);
      const { earned, spent } = totals[index];
      assert.deepEqual({ account, cash, allowance }, { account, cash: earned, allowance: ALLOWANCE - spent });
    }
  });
});
