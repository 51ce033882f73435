// A cache can pair the script with the module of another release, since the module's URL need not change.
import assert from "node:assert/strict";
import { readFile } from "node:fs/promises";
import { join } from "node:path";
import { after, before, describe, test } from "node:test";
import { findSkipReason, launchBrowser } from "./browser.js";
import { WEB_DIRECTORY } from "./cluster.js";
import { Site } from "./site/site.js";

describe("the module's release", { skip: findSkipReason("chrome"), concurrency: 3 }, () => {
  let site, browser, ownModule, otherModule;

  before(async () => {
    site = await Site.start();
    browser = await launchBrowser("chrome", { acceptInsecureCerts: true });
    const { version } = JSON.parse(await readFile(join(WEB_DIRECTORY, "package.json"), "utf8"));
    ownModule = await readFile(join(WEB_DIRECTORY, "dist/chunkpay.wasm"));
    otherModule = Buffer.from(ownModule.toString("latin1").replaceAll(version, version.replace(/\d/, "9")), "latin1");
  });
  after(async () => {
    await site?.stop();
    await browser?.close();
  });

  /** Opens a viewer whose CDN answers with each of `modules` in turn, and then repeats the last. */
  async function openViewer(t, modules, prepareTab) {
    const viewer = Object.assign(await site.createViewer({ title: "sample", bufferSeconds: 10 }), { prepareTab });
    t.after(() => viewer.dispose());
    viewer.config.options.wasmUrl = `${viewer.cdn.url}/chunkpay.wasm`;
    const headers = { "Content-Type": "application/wasm", "Cache-Control": "max-age=600" };
    viewer.cdn.intercept = ({ path }) =>
      path.endsWith(".wasm") && { headers, body: modules.length > 1 ? modules.shift() : modules[0] };
    await viewer.open(browser);
    await viewer.waitUntil("it starts or fails", ({ statistics, errors }) => statistics || errors.length > 0);
    return viewer;
  }

  async function requireRefusal(viewer) {
    assert.deepEqual([viewer.errorCodes, viewer.state.statistics], [["wasm_unavailable"], undefined]);
    await viewer.waitForPosition(viewer.state.currentTime + 1);
  }

  test("a cached module of another release is downloaded again", async (t) => {
    const viewer = await openViewer(t, [otherModule, ownModule]);
    const requests = viewer.cdn.requests.filter(({ path }) => path.endsWith(".wasm"));
    assert.deepEqual(viewer.state.errors, []);
    assert.deepEqual(
      requests.map(({ headers }) => headers["cache-control"]),
      [undefined, "no-cache"],
    );
    await viewer.waitUntil("it is connected", ({ statistics }) => statistics.connected);
  });

  test("the script refuses a module that passes no version, as that of release 0.4", async (t) => {
    const dropVersion = () => {
      const { set } = Reflect;
      Reflect.set = (target, name, value, ...rest) =>
        set(target, name, name === "__chunkpayCoreReady" ? (core) => value(core) : value, ...rest);
    };
    await requireRefusal(await openViewer(t, [ownModule], (page) => page.evaluateOnNewDocument(dropVersion)));
  });

  test("the module refuses a script that passes no version, as that of release 0.4", async (t) => {
    const dropVersion = () => {
      const { set } = Reflect;
      Reflect.set = (target, name, ...rest) => {
        if (name === "__chunkpayCoreReady" && !window.runGo) {
          window.runGo = window.Go.prototype.run;
          window.Go.prototype.run = function (instance) {
            return window.runGo.call(Object.assign(this, { argv: this.argv.slice(0, 2) }), instance);
          };
        }
        return set(target, name, ...rest);
      };
    };
    await requireRefusal(await openViewer(t, [ownModule], (page) => page.evaluateOnNewDocument(dropVersion)));
  });
});
