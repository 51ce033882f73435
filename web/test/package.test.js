import assert from "node:assert/strict";
import { once } from "node:events";
import { copyFile, mkdir, mkdtemp, readFile, rm, symlink, writeFile } from "node:fs/promises";
import { createServer } from "node:http";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { after, before, describe, test } from "node:test";
import { build } from "esbuild";
import { findSkipReason, launchBrowser, openTab } from "./browser.js";
import { Cluster, runProgram, waitUntil, WEB_DIRECTORY } from "./cluster.js";

const [SIGNATURE, COOKIE] = ["signature=url-secret%2B", "session=cookie-secret"];

const APPLICATION = `
import Hls from "hls.js";
import { Chunkpay, type Options } from "@novellastream/chunkpay";

function play(options: Options, video: HTMLVideoElement): Chunkpay {
  const chunkpay = new Chunkpay(options);
  const hls = new Hls(chunkpay.hlsConfig);
  chunkpay.attach(hls);
  hls.loadSource(String(options.titleUrl));
  hls.attachMedia(video);
  chunkpay.on("statistics", ({ peerBytes }) => (video.dataset.peerBytes = String(peerBytes)));
  return chunkpay;
}

Object.assign(window, { play });`;

/** The integrations of the other players, as in docs/integration.md. Only their types are checked here. */
const OTHER_PLAYERS = `
import { MediaPlayer } from "dashjs";
import shaka from "shaka-player";
import videojs from "video.js";
import type { Chunkpay } from "@novellastream/chunkpay";
import { attachDash } from "@novellastream/chunkpay/dash";
import { attachShaka } from "@novellastream/chunkpay/shaka";
import { attachVideojs } from "@novellastream/chunkpay/videojs";

declare const chunkpay: Chunkpay;
attachShaka(chunkpay, new shaka.Player(), shaka);
attachDash(chunkpay, MediaPlayer().create());
attachVideojs(chunkpay, videojs("video"));
// @ts-expect-error: the adapters have real types.
attachShaka(chunkpay, MediaPlayer().create(), shaka);
// @ts-expect-error
attachDash(chunkpay, videojs("video"));
// @ts-expect-error
attachVideojs(chunkpay, new shaka.Player());`;

/** The ffmpeg arguments that repackage the sample title in each other form of HLS. */
const FORMS = {
  ts: [],
  "single-file": ["-hls_segment_type", "fmp4", "-hls_flags", "single_file"],
  "aes-128": ["-hls_key_info_file", "key.info"],
};

describe("the package, installed outside the checkout", { skip: findSkipReason("chrome") }, () => {
  let cluster, browser, directory, site, siteUrl;

  /** Serves the application, and a CDN that ignores Range and requires a signature and a cookie. */
  async function serveSite(request, response) {
    const { pathname, search } = new URL(request.url, siteUrl);
    if (pathname === "/")
      return response
        .setHeader("Set-Cookie", COOKIE)
        .setHeader("Content-Type", "text/html")
        .end("<video id=video autoplay muted></video><script src=assets/application.js></script>");
    const isMedia = pathname.startsWith("/cdn/");
    const isSigned = search === `?${SIGNATURE}` || pathname.endsWith(".key");
    if (isMedia && !(isSigned && request.headers.cookie === COOKIE)) return response.writeHead(403).end();
    if (pathname.endsWith(".js")) response.setHeader("Content-Type", "text/javascript");
    const path = isMedia ? cluster.resolveOriginPath(pathname.slice("/cdn/".length)) : join(directory, pathname);
    await readFile(path).then(
      (data) => response.end(data),
      () => response.writeHead(404).end(),
    );
  }

  before(async () => {
    cluster = await Cluster.start();
    // The gateways' certificate is signed by the cluster's own authority.
    browser = await launchBrowser("chrome", { acceptInsecureCerts: true });
    directory = await mkdtemp(join(tmpdir(), "chunkpay-package-"));
    const packing = [
      "pack",
      "--ignore-scripts",
      "--json",
      "--pack-destination",
      directory,
      ".",
      "./node_modules/hls.js",
    ];
    const archives = JSON.parse((await runProgram("npm", packing, { cwd: WEB_DIRECTORY })).stdout);
    await writeFile(join(directory, "package.json"), '{"type": "module"}');
    await runProgram("npm", ["install", "--offline", ...archives.map(({ filename }) => `./${filename}`)], {
      cwd: directory,
    });
    await writeFile(join(directory, "application.ts"), APPLICATION);
    // The default format is a classic script, in which import.meta is empty.
    await build({
      absWorkingDir: directory,
      entryPoints: ["application.ts"],
      bundle: true,
      outdir: "assets",
      logLevel: "error",
    });
    await copyFile(
      join(directory, "node_modules/@novellastream/chunkpay/dist/chunkpay.wasm"),
      join(directory, "assets", "chunkpay.wasm"),
    );
    site = createServer(serveSite).listen(0, "127.0.0.1");
    await once(site, "listening");
    siteUrl = `http://127.0.0.1:${site.address().port}`;
  });

  after(async () => {
    await browser?.close();
    site?.close();
    await cluster?.stop();
    if (directory) await rm(directory, { recursive: true });
  });

  /** Plays a title in a new tab, which records all that it sends to gateways and peers. */
  async function playTitle(title, swarm) {
    const page = await openTab(browser);
    await page.goto(siteUrl);
    const options = {
      title,
      titleUrl: `/cdn/${title}/master.m3u8?${SIGNATURE}`,
      publisherKey: cluster.publisherKey,
      swarm,
      turnUrl: `turn:${new URL(siteUrl).host}?transport=tcp`,
    };
    await page.evaluate((options) => {
      window.sentText = "";
      for (const { prototype } of [WebSocket, RTCDataChannel]) {
        const send = prototype.send;
        prototype.send = function (data) {
          window.sentText += new TextDecoder("latin1").decode(data);
          send.call(this, data);
        };
      }
      window.WebSocket = class extends WebSocket {
        constructor(url, protocols) {
          super(url, protocols);
          window.sentText += url + protocols;
        }
      };
      // Each connection gets new TURN credentials. The site is no TURN server, so the pair connects directly.
      window.turnUsernames = [];
      const { createDataChannel } = RTCPeerConnection.prototype;
      RTCPeerConnection.prototype.createDataChannel = function (...all) {
        window.turnUsernames.push(this.getConfiguration().iceServers[0].username);
        return createDataChannel.apply(this, all);
      };
      let renewalCount = 0;
      const iceServers = async () => [{ urls: options.turnUrl, username: `user${renewalCount++}`, credential: "x" }];
      if (options.swarm) Object.assign(options.swarm, { login: () => options.swarm.token, iceServers });
      window.chunkpay = window.play(options, window.video);
    }, options);
    await waitUntil(`${title} plays`, () =>
      page.evaluate(() => window.video.currentTime > 2.5 && window.video.videoWidth > 0),
    );
    return page;
  }

  test("has types that check", async () => {
    const compiler = join(WEB_DIRECTORY, "node_modules/typescript/bin/tsc");
    const flags = ["--noEmit", "--strict", "--skipLibCheck", "--module", "nodenext", "application.ts"];
    await runProgram(process.execPath, [compiler, ...flags], { cwd: directory });
    for (const name of ["dashjs", "shaka-player", "video.js"]) {
      await symlink(join(WEB_DIRECTORY, "node_modules", name), join(directory, "node_modules", name));
    }
    await writeFile(join(directory, "others.ts"), OTHER_PLAYERS);
    const bundlerFlags = [
      "--noEmit",
      "--strict",
      "--skipLibCheck",
      "--module",
      "preserve",
      "--target",
      "es2022",
      "others.ts",
    ];
    await runProgram(process.execPath, [compiler, ...bundlerFlags], { cwd: directory });
  });

  test("pays a peer over a direct gateway connection, renews TURN credentials, and sends its CDN credentials nowhere else", async () => {
    for (const account of ["customer", "native"]) await cluster.grantAllowance(account);
    const native = await cluster.startNativePeer("native");
    for (let index = 0; index < 60; index++) await native.readSegment("480p", index);
    // A funded peer searches after a seek, and that frame announces these segments. The periodic
    // frame would come after the page has buffered the whole title from the origin.
    for (const index of [0, 59]) await native.readSegment("480p", index);
    const { token } = await cluster.run("login-token", "customer");
    const page = await playTitle("sample", { gatewayUrl: cluster.gatewayUrls[0], account: "customer", token });
    await waitUntil("the native peer is paid", () => native.getStatus().earned > 0);
    const sentText = await page.evaluate(() => window.sentText);
    assert.ok(sentText.includes(token) && !sentText.includes("-secret"));
    await waitUntil("TURN credentials are renewed", () => page.evaluate(() => new Set(window.turnUsernames).size > 1));
    await page.close();
  });

  for (const [name, formArguments] of Object.entries(FORMS)) {
    test(`plays the form ${name}, with CRLF and a byte order mark`, async () => {
      const cwd = join(directory, name);
      await mkdir(cwd);
      await writeFile(join(cwd, "key.info"), "title.key\ntitle.key\n");
      await writeFile(join(cwd, "title.key"), "0123456789abcdef");
      const input = ["-i", cluster.resolveOriginPath("sample", "480p", "index.m3u8"), "-t", "8", "-c", "copy"];
      await runProgram("ffmpeg", [...input, "-hls_playlist_type", "vod", ...formArguments, "master.m3u8"], { cwd });
      const playlist = await readFile(join(cwd, "master.m3u8"), "utf8");
      await writeFile(join(cwd, "master.m3u8"), `\ufeff${playlist.replaceAll("\n", "\r\n")}`);
      await cluster.publish(cwd, name, "--keys", "public");
      await (await playTitle(name)).close();
    });
  }
});
