// Which byte ranges of an advert reach a player whose playlists are rewritten.
import assert from "node:assert/strict";
import { after, before, describe, test } from "node:test";
import { findSkipReason, launchBrowser } from "./browser.js";
import { FORMATS, Site } from "./site/site.js";
import { publishTitle } from "./site/titles.js";

describe("the ranges of a stitched advert", { skip: findSkipReason("chrome"), concurrency: 4 }, () => {
  let site, browser;

  before(async () => {
    site = await Site.start();
    browser = await launchBrowser("chrome", { acceptInsecureCerts: true });
    await publishTitle(site.cluster, "single-file", { form: "short-single-file" });
    await publishTitle(site.cluster, "indexed", { form: "indexed" });
  });
  after(async () => {
    await site?.stop();
    await browser?.close();
  });

  /** Plays the files of a title from an advert host, where they are not the title's. */
  async function playAsAdvert(t, config) {
    const viewer = await site.createViewer({ title: "single-file", ...config, options: { swarm: undefined } });
    t.after(() => viewer.dispose());
    const titleUrl = viewer.config.url;
    viewer.config.url = titleUrl.replace("127.0.0.1", "localhost");
    const rewrittenPlaylists = { advertHosts: [new URL(viewer.config.url).host] };
    Object.assign(viewer.config.options, { titleUrl, rewrittenPlaylists });
    await (await viewer.open(browser)).waitForPosition(0.1);
    return viewer;
  }

  for (const [player, formats] of Object.entries(FORMATS)) {
    for (const format of formats) {
      for (const title of format === "dash" ? ["single-file", "indexed"] : ["single-file"]) {
        test(`player ${player} plays the advert ${title} in the format ${format}`, async (t) => {
          const { cdn, errorCodes } = await playAsAdvert(t, { title, player, format });
          assert.deepEqual(errorCodes, []);
          assert.ok(
            cdn.requests.some(({ host, headers }) => host.startsWith("localhost") && /=[1-9]/.test(headers.range)),
          );
        });
      }
    }
  }

  test("a range must start a file, a segment or an index", async (t) => {
    const viewer = await playAsAdvert(t);
    const body = Buffer.from("0123456789".repeat(100));
    const headers = { 104: "sidx", 204: "moof", 376: "\x47\x40\x00", 400: "\x47\x40\x00", 564: "\x47\x41\x00" };
    for (const [offset, header] of Object.entries(headers)) body.write(header, Number(offset));
    const loadRange = async (url, range) => {
      const send = async ({ url, headers }) => {
        const response = await fetch(url, { headers, cache: "no-store" });
        return { status: response.status, url, data: await response.arrayBuffer() };
      };
      const { signal } = new AbortController();
      const headers = { Range: `bytes=${range}` };
      return (await window.chunkpay.load({ kind: "segment", url, headers, signal, send })).status < 300;
    };
    const allowed = ["0-99", "100-143", "200-399", "376-9999"];
    const refused = ["1-64", "0-62", "200-262", "400-599", "564-751", "999-1099", "1-"];
    // A server may accept these forms too.
    refused.push("112-117 ", " 112-117", "-5", "0-99,112-117");
    for (const ignoresRange of [false, true]) {
      viewer.cdn.intercept = ({ path }) => (path === "/advert" ? { body, ignoresRange } : undefined);
      for (const range of [...allowed, ...refused]) {
        const isLoaded = await viewer.page.evaluate(loadRange, new URL("/advert", viewer.config.url).href, range);
        assert.equal(isLoaded, allowed.includes(range), range);
      }
    }
  });
});
