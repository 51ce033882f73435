// Viewers behind NATs, with default settings: the cluster is that of `chunkpay init` and `up`, and no page names an ICE
// server. This file runs itself again in the namespaces of site/nat-network.js.
import assert from "node:assert/strict";
import { before, describe, test } from "node:test";
import { findProgram, findSkipReason } from "./browser.js";
import { runProgram, SEGMENT_SECONDS, waitUntil } from "./cluster.js";
import { createInternet, Home, SERVICE_HOST, UNSHARE_FLAGS } from "./site/nat-network.js";
import { Site } from "./site/site.js";
import { publishTitle, TITLE_SECONDS } from "./site/titles.js";

const INSIDE_FLAG = "--inside-namespaces";
/** A page cannot test its NAT's filter by STUN, but may later infer it from its pairs. */
const CONE_KINDS = ["endpoint_independent", "port_restricted", "open"];

async function openViewer(site, title, home, { browser, ...config } = {}) {
  const viewer = await site.createViewer({ title, hasOwnNetwork: true, ...config });
  return viewer.open(home.createBrowser(browser));
}

const openBuyer = (site, title, home, browser) => openViewer(site, title, home, { isFunded: true, browser });

function waitForKind(viewer, ...kinds) {
  return viewer.waitUntil(`its NAT is ${kinds[0]}`, ({ statistics }) => kinds.includes(statistics?.natKind));
}

/** Starts `chunkpay watch` in `home`, makes it hold the whole title, and checks that it takes its NAT for `kind`. */
async function startNativeUploader(site, title, home, kind) {
  const watch = await site.cluster.startWatch(home.commandPrefix, title, `uploader-${title}`);
  const formatUrl = (_, index) =>
    new URL(`chunk-stream0-${String(index + 1).padStart(5, "0")}.m4s`, watch.getStatus().url).href;
  await home.requestUrls(Array.from({ length: TITLE_SECONDS / SEGMENT_SECONDS }, formatUrl));
  await waitUntil("watch knows its NAT", () => watch.getStatus().nat_kind !== "unknown");
  assert.equal(watch.getStatus().nat_kind, kind);
}

/** Pairs two pages. The uploader has learned its network before, so it predicts its address. */
async function buyFromPage(site, title, { uploaderHome, uploaderKinds, buyerHome, buyerBrowser }) {
  const home = new Home(uploaderHome);
  const options = { settings: { upload: true } };
  const uploader = await openViewer(site, title, home, { options, bufferSeconds: TITLE_SECONDS });
  await waitForKind(uploader, ...uploaderKinds);
  await uploader.waitUntil("it has buffered", ({ bufferedEnd }) => bufferedEnd > TITLE_SECONDS - 10);
  const discoveryRequestCount = home.countStunRequests();
  const buyer = await openBuyer(site, title, new Home(buyerHome), buyerBrowser);
  await buyer.waitForStatistic("peerBytes", 1);
  // After an attempt that has timed out on a loaded machine, the next one rightly asks the server.
  if (buyer.state.statistics.offerCount === 1) assert.equal(home.countStunRequests(), discoveryRequestCount);
  await waitForKind(buyer, ...CONE_KINDS);
  assert.deepEqual([...uploader.errorCodes, ...buyer.errorCodes], []);
}

/** Each gets a title of its own, and they run at once. */
const SCENARIOS = {
  "Firefox buys from Chromium across two port-restricted NATs, with no further STUN request": (site, title) =>
    buyFromPage(site, title, { uploaderKinds: CONE_KINDS, buyerHome: { families: [4, 6] }, buyerBrowser: "firefox" }),

  "an address-restricted NAT admits an uploader behind a symmetric NAT, with no further STUN request": (site, title) =>
    buyFromPage(site, title, {
      uploaderHome: { nat: "symmetric" },
      uploaderKinds: ["symmetric"],
      buyerHome: { nat: "address-restricted" },
    }),

  async "a symmetric NAT reaches a native uploader with 30 bridges, and learns its next network"(site, title) {
    await startNativeUploader(site, title, new Home({ nat: "address-restricted", bridgeCount: 30 }), "open");
    const home = new Home({ nat: "symmetric" });
    const buyer = await openBuyer(site, title, home);
    await Promise.all([buyer.waitForStatistic("peerBytes", 1), waitForKind(buyer, "symmetric")]);
    home.changeNetwork("port-restricted");
    await waitForKind(buyer, ...CONE_KINDS);
  },

  async "a symmetric and a port-restricted NAT connect over IPv6"(site, title) {
    await startNativeUploader(site, title, new Home({ families: [4, 6] }), "port_restricted");
    const buyer = await openBuyer(site, title, new Home({ nat: "symmetric", families: [4, 6] }));
    await Promise.all([buyer.waitForStatistic("peerBytes", 1), waitForKind(buyer, "symmetric")]);
  },

  async "a page without UDP is told so, and plays from the origin"(site, title) {
    const viewer = await openBuyer(site, title, new Home({ nat: "blocked" }));
    await viewer.waitUntil("it has an error", ({ errors }) => errors.length > 0);
    assert.deepEqual(viewer.errorCodes, ["stun_unreachable"]);
    assert.match(viewer.state.errors[0].message, /stun:service\.test:7400/);
    await viewer.waitForPosition(viewer.state.currentTime + 1);
  },
};

/** Prints the failure of each scenario, or null, as JSON. */
async function runScenarios() {
  createInternet();
  const site = await Site.start(SERVICE_HOST);
  const runScenario = async ([name, scenario], index) => {
    try {
      await publishTitle(site.cluster, `title${index}`);
      await scenario(site, `title${index}`);
      return [name, null];
    } catch (error) {
      return [name, error.stack];
    }
  };
  console.log(JSON.stringify(Object.fromEntries(await Promise.all(Object.entries(SCENARIOS).map(runScenario)))));
  await site.stop();
}

if (process.argv[2] === INSIDE_FLAG) {
  await runScenarios();
} else {
  const missingProgram = process.env.CI !== "true" && ["ip", "nft", "curl"].find((name) => !findProgram([name]));
  const skip =
    findSkipReason("chrome") || findSkipReason("firefox") || (missingProgram && `${missingProgram} is not installed`);
  describe("behind NAT", { skip }, () => {
    let failures, log;
    before(async () => {
      const command = [process.execPath, import.meta.filename, INSIDE_FLAG];
      const { stdout, stderr } = await runProgram("unshare", [...UNSHARE_FLAGS, ...command]);
      [failures, log] = [JSON.parse(stdout), stderr];
    });
    for (const name of Object.keys(SCENARIOS))
      test(name, () => assert.ok(failures[name] === null, `${failures[name]}\n${log}`));
  });
}
