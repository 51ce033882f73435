import assert from "node:assert/strict";
import { once } from "node:events";
import { copyFile, mkdir, mkdtemp, readFile, rm, writeFile } from "node:fs/promises";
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

export function play(options: Options, video: HTMLVideoElement): Chunkpay {
  const chunkpay = new Chunkpay(options);
  const hls = new Hls(chunkpay.hlsConfig);
  chunkpay.attach(hls);
  hls.loadSource(String(options.titleUrl));
  hls.attachMedia(video);
  chunkpay.on("statistics", ({ peerBytes }) => (video.dataset.peerBytes = String(peerBytes)));
  return chunkpay;
}`;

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
        .end("<video id=video autoplay muted>");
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
    await build({
      absWorkingDir: directory,
      entryPoints: ["application.ts"],
      bundle: true,
      format: "esm",
      outdir: ".",
    });
    await copyFile(
      join(directory, "node_modules/@novellastream/chunkpay/dist/chunkpay.wasm"),
      join(directory, "chunkpay.wasm"),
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
    };
    await page.evaluate(async (options) => {
      window.sentText = "";
      for (const { prototype } of [WebSocket, RTCDataChannel]) {
        const send = prototype.send;
        prototype.send = function (data) {
          window.sentText += new TextDecoder("latin1").decode(data);
          send.call(this, data);
        };
      }
      if (options.swarm) options.swarm.login = () => options.swarm.token;
      window.chunkpay = (await import("/application.js")).play(options, window.video);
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
  });

  test("pays a peer over a direct gateway connection, and sends its CDN credentials nowhere else", async () => {
    await cluster.grantAllowance("customer");
    const native = await cluster.startNativePeer("native");
    for (let index = 0; index < 60; index++) await native.readSegment("480p", index);
    const { token } = await cluster.run("login-token", "customer");
    const page = await playTitle("sample", { gatewayUrl: cluster.gatewayUrls[0], account: "customer", token });
    await waitUntil("the native peer is paid", () => native.getStatus().earned > 0);
    const sentText = await page.evaluate(() => window.sentText);
    assert.ok(sentText.includes(token) && !sentText.includes("-secret"));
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
