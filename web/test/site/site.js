// An integrator's site: a page for each player, and a cluster behind it.
import assert from "node:assert/strict";
import { readFile } from "node:fs/promises";
import { createServer } from "node:http";
import { extname, join } from "node:path";
import { json } from "node:stream/consumers";
import { build } from "esbuild";
import { Cluster, waitUntil, WEB_DIRECTORY } from "../cluster.js";
import { Cdn, listen, stopServer } from "./cdn.js";

const PLAYER_PATHS = {
  "/hls.js": "hls.js/dist/hls.min.js",
  "/shaka.js": "shaka-player/dist/shaka-player.compiled.js",
  "/dash.js": "dashjs/dist/modern/umd/dash.all.min.js",
  "/video.js": "video.js/dist/video.min.js",
};
const CONTENT_TYPES = { ".js": "text/javascript", ".wasm": "application/wasm" };
const PAGE = '<!doctype html><body><video autoplay muted width="160"></video><script src="/page.js"></script>';

/** The file that a player opens for each format. */
export const ENTRIES = { hls: "master.m3u8", dash: "main.mpd" };
/** The formats of each player. */
export const FORMATS = { hls: ["hls"], shaka: ["hls", "dash"], dash: ["dash"], videojs: ["hls", "dash"] };

export class Site {
  #server = createServer((request, response) =>
    this.#serve(request, response).catch(() => response.writeHead(404).end()),
  );
  #viewers = [];

  /** `serviceHost` is as for `Cluster.start`. */
  static async start(serviceHost) {
    const site = Object.assign(new Site(), { serviceHost });
    const entryPoints = [join(import.meta.dirname, "page.js")];
    site.script = (await build({ entryPoints, target: "chrome69", bundle: true, write: false })).outputFiles[0].text;
    site.cluster = await Cluster.start(serviceHost);
    site.url = await listen(site.#server, serviceHost);
    return site;
  }

  async stop() {
    await Promise.all(this.#viewers.map((viewer) => viewer.dispose()));
    stopServer(this.#server);
    await this.cluster.stop();
  }

  /**
   * Returns a viewer with a CDN and an account of its own, which has yet to be opened. With `isPlain` its page has no
   * chunkpay. `options` are added to those of Chunkpay, and `config` goes to page.js.
   */
  async createViewer({ title, player = "hls", format = FORMATS[player][0], isPlain, isFunded, options, ...config }) {
    const { cluster } = this;
    const viewer = new Viewer();
    const id = this.#viewers.push(viewer) - 1;
    const account = `${player}-${format}-${id}`;
    const cdn = await Cdn.start(cluster.resolveOriginPath(), this.serviceHost);
    if (isFunded) await cluster.grantAllowance(account);
    const { token } = await cluster.run("login-token", account);
    const url = `${cdn.url}/${title}/${ENTRIES[format]}`;
    const swarm = { gatewayUrl: cluster.gatewayUrls[0], account, token };
    options = isPlain ? undefined : { title, publisherKey: cluster.publisherKey, swarm, ...options };
    return Object.assign(viewer, {
      account,
      cdn,
      pageUrl: `${this.url}/page?${id}`,
      config: { player, url, options, ...config },
    });
  }

  async #serve(request, response) {
    const { pathname, search } = new URL(request.url, this.url);
    const viewer = this.#viewers[Number(search.slice(1))];
    if (pathname === "/page") return response.setHeader("Content-Type", "text/html").end(PAGE);
    if (pathname === "/page.js") return response.setHeader("Content-Type", CONTENT_TYPES[".js"]).end(this.script);
    if (pathname === "/config") {
      const { url, options } = viewer.config;
      return response.end(JSON.stringify({ ...viewer.config, options: options && { titleUrl: url, ...options } }));
    }
    if (pathname === "/state") {
      viewer.state = await json(request);
      return response.end(JSON.stringify(viewer.commands.splice(0)));
    }
    assert.ok(PLAYER_PATHS[pathname] || pathname.startsWith("/dist/"));
    const data = await readFile(
      join(WEB_DIRECTORY, PLAYER_PATHS[pathname] ? `node_modules/${PLAYER_PATHS[pathname]}` : pathname),
    );
    response
      .writeHead(200, { "Content-Type": CONTENT_TYPES[extname(pathname)], "Cache-Control": "max-age=3600" })
      .end(data);
  }
}

class Viewer {
  /** What the page last reported. */
  state = { errors: [], fatalErrors: [] };
  commands = [];
  /** May set up the tab of Puppeteer before it loads. */
  prepareTab;
  #closeTab;

  get errorCodes() {
    return [...new Set(this.state.errors.map(({ code }) => code))];
  }

  /** Opens the page in a browser of Puppeteer or of engines.js. A `context` shares its cache and storage. */
  async open(browser, context) {
    if (browser.openUrl) {
      this.#closeTab = browser.openUrl(this.pageUrl);
      return this;
    }
    const ownContext = context ? undefined : await browser.createBrowserContext();
    this.page = await (context ?? ownContext).newPage({ type: "window" });
    this.#closeTab = () => (ownContext ?? this.page).close();
    await this.prepareTab?.(this.page);
    await this.page.goto(this.pageUrl, { timeout: 90_000 });
    return this;
  }

  /** Runs a command of page.js. */
  run(name, argument) {
    this.commands.push([name, argument]);
  }

  /** Waits until `check` returns a truthy value for the page's state. */
  async waitUntil(description, check, timeoutMs) {
    try {
      return await waitUntil(`${this.account}: ${description}`, () => check(this.state), timeoutMs);
    } catch (error) {
      const requests = this.cdn.requests.slice(-6).map(({ url, status }) => `${url} ${status}`);
      const state = { ...this.state, errors: this.state.errors.slice(-4), requests };
      throw new Error(`${error.message}\n${JSON.stringify(state)}`, { cause: error });
    }
  }

  waitForPosition(seconds, timeoutMs) {
    return this.waitUntil(
      `it plays to ${seconds} s`,
      (state) => state.currentTime >= seconds && state.videoHeight > 0,
      timeoutMs,
    );
  }

  waitForStatistic(name, minimum) {
    return this.waitUntil(`${name} reaches ${minimum}`, ({ statistics }) => statistics?.[name] >= minimum);
  }

  /** Destroys the player, closes the tab, and returns the final statistics. */
  async close() {
    this.run("close");
    await this.waitUntil("it is closed", ({ isClosed }) => isClosed);
    await this.dispose();
    assert.ok(!this.errorCodes.includes("unhandled"), JSON.stringify(this.state.errors));
    return this.state.statistics;
  }

  async dispose() {
    const closeTab = this.#closeTab;
    this.#closeTab = undefined;
    await closeTab?.();
    this.cdn.stop();
  }
}
