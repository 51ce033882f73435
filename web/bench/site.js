// The site of the measurements: the page, a CDN with added latency, and a WebTorrent tracker for p2p-media-loader.
import { once } from "node:events";
import { readFile } from "node:fs/promises";
import { createServer, get } from "node:http";
import { basename, join } from "node:path";
import { setTimeout as sleep } from "node:timers/promises";
import { build } from "esbuild";
import { WebSocketServer } from "ws";
import { launchBrowser, openTab } from "../test/browser.js";
import { Cluster, WEB_DIRECTORY } from "../test/cluster.js";

const CONTENT_TYPES = { js: "text/javascript", wasm: "application/wasm", html: "text/html" };

/** Relays offers and answers between the peers of each swarm. */
function startTracker(server) {
  const swarms = new Map();
  new WebSocketServer({ server }).on("connection", (socket) => {
    socket.on("close", () =>
      swarms.forEach((swarm) => swarm.forEach((peer, id) => peer === socket && swarm.delete(id))),
    );
    socket.on("message", (data) => {
      const { info_hash, peer_id, to_peer_id, offers = [], answer, offer_id, event } = JSON.parse(data);
      const swarm = swarms.get(info_hash) ?? new Map();
      swarms.set(info_hash, swarm);
      const send = (peer, fields) => peer?.send(JSON.stringify({ action: "announce", info_hash, ...fields }));
      if (answer) return send(swarm.get(to_peer_id), { peer_id, answer, offer_id });
      swarm.delete(peer_id);
      if (event === "stopped") return;
      const others = [...swarm.values()];
      swarm.set(peer_id, socket);
      send(socket, { interval: 20, complete: 0, incomplete: swarm.size });
      for (const offer of offers) send(others.splice(Math.random() * others.length, 1)[0], { peer_id, ...offer });
    });
  });
}

/** Starts a cluster, the site and Chromium, calls `measure` with a function that opens a viewer, and stops them. */
export async function runMeasurement(measure) {
  const { outputFiles } = await build({
    entryPoints: [join(import.meta.dirname, "page.js")],
    bundle: true,
    splitting: true,
    minify: true,
    format: "esm",
    outdir: "/",
    write: false,
    define: { __P2PML_DIAGNOSTICS__: "false" },
  });
  const files = new Map(outputFiles.map(({ path, contents }) => [basename(path), contents]));
  files.set("chunkpay.wasm", await readFile(join(WEB_DIRECTORY, "dist", "chunkpay.wasm")));
  files.set("index.html", '<video autoplay muted width="320"></video><script type="module" src="page.js"></script>');

  const cluster = await Cluster.start();
  const site = { cluster, latencyMs: 0, cdnLog: [] };
  const server = createServer(async (request, response) => {
    const name = request.url.slice(1).split("?")[0];
    if (files.has(name)) {
      const headers = { "Content-Type": CONTENT_TYPES[name.split(".").at(-1)], "Cache-Control": "max-age=3600" };
      return response.writeHead(200, headers).end(files.get(name));
    }
    await sleep(site.latencyMs);
    get(cluster.originUrl + request.url, { headers: request.headers }, (answer) => {
      const account = request.headers.referer?.split("?")[1];
      answer.on("data", ({ length }) => site.cdnLog.push({ account, path: name, byteCount: length }));
      answer.pipe(response.writeHead(answer.statusCode, { ...answer.headers, "cache-control": "no-store" }));
    }).on("error", () => response.destroy());
  });
  startTracker(server);
  await once(server.listen(0, "127.0.0.1"), "listening");
  const host = `127.0.0.1:${server.address().port}`;
  site.browser = await launchBrowser("chrome", { acceptInsecureCerts: true });

  /** Plays the title in a new tab until its first frame. */
  site.openViewer = async (engine, account) => {
    const { token } = await cluster.run("login-token", account);
    const page = await openTab(site.browser);
    await page.goto(`http://${host}/index.html?${account}`);
    const options = {
      titleUrl: "/titles/sample/master.m3u8",
      trackerUrl: `ws://${host}`,
      gatewayUrl: cluster.gatewayUrls[0],
      publisherKey: cluster.publisherKey,
      account,
      token,
      hlsConfig: site.hlsConfig,
    };
    await page.evaluate((...all) => window.play(...all), engine, options);
    return { page };
  };
  try {
    await measure(site);
  } finally {
    await site.browser.close();
    server.close();
    server.closeAllConnections();
    await cluster.stop();
  }
}
