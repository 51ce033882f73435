// Every wallet that a page leaves is settled by a later one, and none can stop it.
import assert from "node:assert/strict";
import { after, before, describe, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { findSkipReason, launchBrowser } from "./browser.js";
import { waitUntil } from "./cluster.js";
import { GatewayProxy } from "./site/gateway-proxy.js";
import { Site } from "./site/site.js";
import { HEIGHTS, publishTitle } from "./site/titles.js";

const [CASH, QUALITY_PRICE] = [1_000_000, 1000];
/** Longer than one attempt on a wallet. */
const OUTAGE_MS = 22_000;
/** The wallet is saved each second, and no event marks that. */
const SAVE_DELAY_MS = 3000;

/** Runs in a page. It adds an empty wallet that precedes every other, and a damaged one. */
async function addUnusableWallets(account) {
  const request = indexedDB.open("chunkpay");
  await new Promise((resolve) => (request.onsuccess = resolve));
  const transaction = request.result.transaction("wallets", "readwrite");
  transaction.objectStore("wallets").put(undefined, [account, ""]);
  transaction.objectStore("wallets").put(new Uint8Array(40), [account, " "]);
  await new Promise((resolve) => (transaction.oncomplete = resolve));
}

/** Runs in a page. The save of an entitlement, which precedes the report of its purchase, never ends. */
function stallEntitlementSave() {
  const { put } = IDBObjectStore.prototype;
  IDBObjectStore.prototype.put = function (value, key) {
    if (!value?.token) return put.call(this, value, key);
    Object.defineProperty(this.transaction, "oncomplete", {
      set() {
        window.isSaveStalled = true;
      },
    });
    return this.get(key);
  };
}

describe("the wallets of a browser", { skip: findSkipReason("chrome"), concurrency: 5 }, () => {
  let site, browser;
  let deviceCount = 0;

  before(async () => {
    site = await Site.start();
    browser = await launchBrowser("chrome", { acceptInsecureCerts: true });
    await site.cluster.run("settings", "--quality-price", QUALITY_PRICE);
  });
  after(async () => {
    await site?.stop();
    await browser?.close();
  });

  /** Returns a browser profile with its own account, title and gateway proxy. */
  async function createDevice(t, titleOptions) {
    const account = `device${deviceCount++}`;
    const [proxy, context] = await Promise.all([GatewayProxy.start(site.cluster), browser.createBrowserContext()]);
    await Promise.all([
      publishTitle(site.cluster, account, titleOptions),
      site.cluster.run("deposit", account, 1, "--class", "promo"),
    ]);
    t.after(() => context.close().then(() => proxy.stop()));
    const socketUrl = `${proxy.url.replace("https", "wss")}/v1/connect`;
    return {
      account,
      proxy,
      /** Opens a tab whose page names the account `name`, and logs in as `loginAccount`. */
      async openTab({ name = account, loginAccount = name, upload = false, prepareTab, ...config } = {}) {
        const { token } = await site.cluster.run("login-token", loginAccount);
        const options = { swarm: { gatewayUrl: proxy.url, socketUrl, account: name, token }, settings: { upload } };
        const tab = await site.createViewer({ title: account, bufferSeconds: upload ? 80 : 10, options, ...config });
        await Object.assign(tab, { prepareTab }).open(browser, context);
        // The context closes the tab.
        tab.dispose = () => Promise.resolve(tab.cdn.stop());
        return tab;
      },
    };
  }

  const waitForConnection = (tab) => tab.waitUntil("it is connected", ({ statistics }) => statistics?.connected);
  const readCash = async (account) => (await site.cluster.run("balance", account)).cash;
  const waitForCash = (account, expected) =>
    waitUntil(`${account} has ${expected}`, async () => (await readCash(account)) >= expected);

  const startSeeder = (tab, options, settings) =>
    tab.page.evaluate(
      async ({ publisherKey, swarm }, settings) => {
        const { Seeder } = await import("/dist/index.js");
        const login = () => swarm.token;
        window.seeder = new Seeder({ publisherKey, titlesUrl: "/titles/", settings, swarm: { ...swarm, login } });
        await window.seeder.getStatistics();
      },
      options,
      settings,
    );

  async function openUploader(device, config) {
    const tab = await device.openTab({ upload: true, ...config });
    await tab.waitUntil("it has buffered", ({ bufferedEnd, statistics }) => bufferedEnd > 70 && statistics?.connected);
    return tab;
  }

  /** Lets `tab` earn, and returns the amount, of which an outage has kept at least a part in its wallet. */
  async function earnIntoOutage({ account, proxy }, tab, loginAccount = account) {
    const payer = await (await site.createViewer({ title: account, isFunded: true, bufferSeconds: 10 })).open(browser);
    await tab.waitForStatistic("earned", 1);
    proxy.setDown(true);
    await tab.waitForStatistic("earned", tab.state.statistics.earned + 1);
    await payer.close();
    await sleep(SAVE_DELAY_MS);
    const { earned } = tab.state.statistics;
    assert.ok((await readCash(loginAccount)) < earned);
    return earned;
  }

  for (const release of ["this", "an earlier"]) {
    test(`a copy in localStorage of ${release} release, which a crash revives, does not replace a newer one`, async (t) => {
      const device = await createDevice(t);
      const tab = await openUploader(device);
      await tab.page.evaluate(async () => {
        const { setItem } = Storage.prototype;
        window.oldItems = {};
        Storage.prototype.setItem = function (name, text) {
          setItem.call(this, name, (window.oldItems[name] = text));
        };
        dispatchEvent(new Event("pagehide"));
        await new Promise((resolve) => setTimeout(resolve, 200));
        dispatchEvent(new Event("pageshow"));
        await window.chunkpay.getBalance();
      });
      const earned = await earnIntoOutage(device, tab);
      const itemCount = await tab.page.evaluate((hasRevision) => {
        for (const [name, text] of Object.entries(window.oldItems))
          if (hasRevision || name.endsWith("]")) localStorage.setItem(name, text);
        // A crash saves nothing more.
        Storage.prototype.setItem = () => undefined;
        IDBDatabase.prototype.transaction = undefined;
        return localStorage.length;
      }, release === "this");
      assert.ok(itemCount > 0);
      await tab.page.close();
      device.proxy.setDown(false);
      await device.openTab();
      await waitForCash(device.account, earned);
    });
  }

  test("a page that starts in an outage redeems the wallet of a closed tab after it, also beside a damaged one", async (t) => {
    const device = await createDevice(t);
    const tab = await openUploader(device);
    const earned = await earnIntoOutage(device, tab);
    await tab.page.evaluate(addUnusableWallets, device.account);
    await tab.page.close();
    const laterTab = await device.openTab();
    await laterTab.waitUntil("its session has started", ({ statistics }) => statistics);
    await sleep(OUTAGE_MS);
    device.proxy.setDown(false);
    await waitForConnection(laterTab);
    await waitForCash(device.account, earned);
    assert.ok(laterTab.errorCodes.includes("wallet_unavailable"));
  });

  test("an open page redeems the wallet of a tab that closes later", async (t) => {
    const device = await createDevice(t);
    const [tab, openTab] = [await openUploader(device), await device.openTab()];
    await waitForConnection(openTab);
    const earned = await earnIntoOutage(device, tab);
    await tab.page.close();
    device.proxy.setDown(false);
    await waitForConnection(openTab);
    await openTab.page.evaluate(() => window.chunkpay.redeem());
    assert.equal(await readCash(device.account), earned);
  });

  test("a page with only a Seeder redeems the wallet of a closed tab", async (t) => {
    const device = await createDevice(t);
    const tab = await openUploader(device);
    const earned = await earnIntoOutage(device, tab);
    await tab.page.close();
    device.proxy.setDown(false);
    await startSeeder(await device.openTab({ isPlain: true }), tab.config.options);
    await waitForCash(device.account, earned);
  });

  test("tokens that were earned under the name of another account stop neither, and reach their own", async (t) => {
    const device = await createDevice(t);
    const loginAccount = `${device.account}-other`;
    await site.cluster.run("deposit", loginAccount, 1, "--class", "promo");
    const tab = await openUploader(device, { loginAccount });
    const earned = await earnIntoOutage(device, tab, loginAccount);
    await tab.page.close();
    device.proxy.setDown(false);
    const ownTab = await device.openTab();
    await waitForConnection(ownTab);
    await ownTab.page.evaluate(() => window.chunkpay.redeem());
    await device.openTab({ name: loginAccount });
    await waitForCash(loginAccount, earned);
    assert.equal(await readCash(device.account), 0);
  });

  test("a renewed login of another account is reported, and the next title connects again", async (t) => {
    const device = await createDevice(t);
    const tab = await device.openTab({ isPlain: true });
    await tab.waitUntil("it has a player", () => tab.page.evaluate(() => window.player !== undefined));
    const tokens = await Promise.all(
      [[device.account, "--titles", "none"], ["intruder"], [device.account]].map((flags) =>
        site.cluster.run("login-token", ...flags),
      ),
    );
    const options = { title: device.account, titleUrl: tab.config.url, publisherKey: site.cluster.publisherKey };
    const [code, balance] = await tab.page.evaluate(
      async (options, gatewayUrl, tokens) => {
        const { Chunkpay } = await import("/dist/index.js");
        const swarm = { gatewayUrl, account: options.title, login: () => tokens[0].token };
        const playTitle = () => {
          const chunkpay = new Chunkpay({ ...options, swarm });
          window.player.destroy();
          chunkpay.attach((window.player = new window.Hls(chunkpay.hlsConfig)));
          window.player.loadSource(options.titleUrl);
          window.player.attachMedia(document.querySelector("video"));
          return chunkpay;
        };
        await playTitle().getBalance();
        // The first token lacks the title, so the next one renews it.
        tokens.shift();
        const code = await new Promise((resolve) => {
          playTitle().on("error", ({ code }) => code !== "forbidden" && resolve(code));
          setTimeout(resolve, 60_000);
        });
        tokens.shift();
        return [code, await playTitle().getBalance()];
      },
      options,
      device.proxy.url,
      tokens,
    );
    assert.deepEqual([code, balance.promo], ["wallet_unavailable", 1]);
  });

  /** Returns a tab with a pending spend of 7 times the price, whose request never leaves it. */
  async function interruptSpend(device, config) {
    const tab = await device.openTab(config);
    await waitForConnection(tab);
    await tab.page.evaluate(
      (amount) =>
        new Promise((resolve) => {
          const { send } = WebSocket.prototype;
          const SPEND_BYTES = new Uint8Array(new BigInt64Array([BigInt(amount)]).buffer).join();
          WebSocket.prototype.send = function (frame) {
            if (frame.join().includes(SPEND_BYTES)) resolve((WebSocket.prototype.send = () => undefined));
            else send.call(this, frame);
          };
          window.chunkpay.spend("quality", amount).catch(() => undefined);
        }),
      7 * QUALITY_PRICE,
    );
    return tab;
  }

  for (const [name, hasTitle, hasSeeder] of [
    ["has only connected", false],
    ["has closed its title", true],
    ["serves a closed title", true, true],
  ]) {
    test(`a tab that ${name} leaves the payment of a closed tab to the tab that plays`, async (t) => {
      const device = await createDevice(t);
      await site.cluster.run("deposit", device.account, CASH);
      const tab = await interruptSpend(device);
      device.proxy.setDown(true);
      await tab.page.close();
      const idleTab = await device.openTab({ connectsFirst: !hasTitle, upload: hasSeeder });
      if (hasTitle) {
        await idleTab.waitUntil("it reports the payment", ({ spendStates }) => spendStates?.length > 0);
        if (hasSeeder) await startSeeder(idleTab, idleTab.config.options, { upload: true, serveEarlierTitles: true });
        idleTab.run("close");
        await idleTab.waitUntil("it is closed", ({ isClosed }) => isClosed);
        if (hasSeeder)
          assert.deepEqual((await idleTab.page.evaluate(() => window.seeder.getStatistics())).titles, [device.account]);
      } else {
        await idleTab.waitUntil("it has a connection", () => idleTab.page.evaluate(() => "startPlayback" in window));
      }
      const laterTab = await device.openTab();
      await laterTab.waitUntil("its session has started", ({ statistics }) => statistics);
      const spend = (amount) => window.chunkpay.spend("quality", amount).catch(({ code }) => code);
      assert.equal(await laterTab.page.evaluate(spend, QUALITY_PRICE), "spend_pending");
    });
  }

  test("a tab that connects in an outage and plays nothing redeems the wallet of a closed tab", async (t) => {
    const device = await createDevice(t);
    const tab = await openUploader(device);
    const earned = await earnIntoOutage(device, tab);
    await tab.page.close();
    const idleTab = await device.openTab({ connectsFirst: true });
    await idleTab.waitUntil("it has a connection", () => idleTab.page.evaluate(() => "startPlayback" in window));
    await sleep(OUTAGE_MS);
    device.proxy.setDown(false);
    await waitForCash(device.account, earned);
  });

  test("a payment that was stored under the name of another account is completed by its own", async (t) => {
    const device = await createDevice(t);
    const loginAccount = `${device.account}-other`;
    await site.cluster.run("deposit", loginAccount, CASH);
    await (await interruptSpend(device, { loginAccount })).page.close();
    const resumeSpend = async (tab) => {
      await waitForConnection(tab);
      return tab.page.evaluate(() => window.chunkpay.resumeSpend().catch(({ code }) => code));
    };
    const namedTab = await device.openTab();
    await namedTab.waitUntil("it has given the payment up", ({ spendStates }) => spendStates?.includes("unknown"));
    await namedTab.page.close();
    // This tab finds the wallet unassigned, and must leave it.
    assert.equal(await resumeSpend(await device.openTab()), null);
    assert.equal(await readCash(loginAccount), CASH);
    const payerTab = await device.openTab({ name: loginAccount });
    await payerTab.waitUntil("it reports the payment", ({ spendStates }) => spendStates?.at(-1) === "completed");
    assert.equal(await readCash(loginAccount), CASH - 7 * QUALITY_PRICE);
  });

  test("a payment is reported by a later page if each earlier one ends between the reply and its report", async (t) => {
    const device = await createDevice(t);
    await site.cluster.run("deposit", device.account, CASH);
    const prepareTab = (page) => page.evaluateOnNewDocument(stallEntitlementSave);
    const spend = (amount) => window.chunkpay.spend("quality", amount).then(() => "ok");
    for (const isBuyer of [true, false]) {
      const tab = await device.openTab({ prepareTab });
      await waitForConnection(tab);
      if (isBuyer) await tab.page.evaluate((amount) => void window.chunkpay.spend("quality", amount), QUALITY_PRICE);
      await tab.waitUntil("it has the reply", () => tab.page.evaluate(() => window.isSaveStalled));
      await tab.page.close();
    }
    const laterTab = await device.openTab();
    await laterTab.waitUntil("it reports the payment", ({ spendStates }) => spendStates?.at(-1) === "completed");
    assert.equal(await readCash(device.account), CASH - QUALITY_PRICE);
    // A reported payment neither blocks the next one nor is reported again.
    for (let count = 0; count < 2; count++) assert.equal(await laterTab.page.evaluate(spend, QUALITY_PRICE), "ok");
    await laterTab.page.evaluate(() => (window.player.destroy(), window.chunkpay.constructor.disconnect()));
    const lastTab = await device.openTab();
    await waitForConnection(lastTab);
    assert.equal(await lastTab.page.evaluate(() => window.chunkpay.resumeSpend()), null);
    assert.deepEqual([lastTab.state.spendStates, await readCash(device.account)], [[], CASH - 3 * QUALITY_PRICE]);
  });

  test("a payment that a closed tab left is reported during an outage, blocks others, and ends after it", async (t) => {
    const device = await createDevice(t);
    await site.cluster.run("deposit", device.account, CASH);
    const tab = await interruptSpend(device);
    device.proxy.setDown(true);
    await tab.page.evaluate(addUnusableWallets, device.account);
    await tab.page.close();

    const laterTab = await device.openTab();
    await laterTab.waitUntil("its session has started", ({ statistics }) => statistics);
    const spend = (amount) => window.chunkpay.spend("quality", amount).catch(({ code }) => code);
    assert.equal(await laterTab.page.evaluate(spend, QUALITY_PRICE), "spend_pending");
    await sleep(OUTAGE_MS);
    assert.deepEqual([...new Set(laterTab.state.spendStates)], ["pending"]);
    device.proxy.setDown(false);
    await laterTab.waitUntil("it reports the outcome", ({ spendStates }) => spendStates.at(-1) === "completed");
    assert.equal(await readCash(device.account), CASH - 7 * QUALITY_PRICE);
  });

  test("the event balance keeps the charge of a payment that a closed tab left", async (t) => {
    const device = await createDevice(t);
    await site.cluster.run("deposit", device.account, CASH);
    const tab = await interruptSpend(device);
    const laterTab = await device.openTab();
    await waitForConnection(laterTab);
    await laterTab.page.evaluate(async () => {
      window.cashValues = [(await window.chunkpay.getBalance()).cash];
      window.chunkpay.on("balance", ({ cash }) => window.cashValues.push(cash));
    });
    await tab.page.close();
    await laterTab.waitUntil("it reports the outcome", ({ spendStates }) => spendStates.at(-1) === "completed");
    const cashValues = await laterTab.page.evaluate(async () => {
      // The event balance follows the event statistics of each tick.
      for (let tick = 0; tick < 3; tick++) await new Promise((resolve) => window.chunkpay.on("statistics", resolve));
      return window.cashValues.filter((cash, index) => cash !== window.cashValues[index - 1]);
    });
    assert.deepEqual(cashValues, [CASH, CASH - 7 * QUALITY_PRICE]);
  });

  test("a purchase succeeds after the site's data was cleared, and a failed save is reported", async (t) => {
    const device = await createDevice(t);
    await site.cluster.run("deposit", device.account, CASH);
    const tab = await device.openTab();
    await waitForConnection(tab);
    const devTools = await tab.page.createCDPSession();
    await devTools.send("Storage.clearDataForOrigin", { origin: site.url, storageTypes: "indexeddb" });
    const spend = () =>
      tab.page.evaluate(
        (amount) =>
          window.chunkpay.spend("quality", amount).then(
            () => "ok",
            () => "refused",
          ),
        QUALITY_PRICE,
      );
    assert.deepEqual([await spend(), await readCash(device.account)], ["ok", CASH - QUALITY_PRICE]);

    await tab.page.evaluate(
      () =>
        (IDBObjectStore.prototype.put = function () {
          this.transaction.abort();
        }),
    );
    assert.deepEqual([await spend(), await readCash(device.account)], ["refused", CASH - QUALITY_PRICE]);
    await tab.waitUntil("it reports the failure", () => tab.errorCodes.includes("wallet_unavailable"));
  });

  test("two tabs of one account earn in one swarm, and one buys premium for both from those earnings", async (t) => {
    const device = await createDevice(t, { form: "ladder", flags: ["--premium", "media_2.m3u8"] });
    // Viewers trade only within a rendition, so all keep to the best free one.
    const config = { hlsConfig: { startLevel: 1, minAutoBitrate: 1_000_000 } };
    const tabs = [await openUploader(device, config), await openUploader(device, config)];
    const payerConfig = { title: device.account, isFunded: true, bufferSeconds: 10, ...config };
    const payers = await Promise.all([0, 1].map(async () => (await site.createViewer(payerConfig)).open(browser)));
    const sumEarnings = () => tabs[0].state.statistics.earned + tabs[1].state.statistics.earned;
    await tabs[0].waitUntil("the tabs have earned the price", () => sumEarnings() >= QUALITY_PRICE);
    await Promise.all(tabs.map(({ page }) => page.evaluate(() => window.chunkpay.redeem())));
    await tabs[0].page.evaluate(async () => {
      const quote = await window.chunkpay.getQuote();
      await window.chunkpay.spend("quality", quote.qualityPrice, quote);
    });
    const payerTotals = await Promise.all(payers.map((payer) => payer.close()));
    for (const tab of tabs) {
      await tab.waitUntil("it is entitled", () => tab.page.evaluate(() => window.chunkpay.entitlement));
      await tab.page.evaluate(() => void (window.player.currentLevel = 2));
      await tab.waitUntil("it plays the premium rendition", ({ videoHeight }) => videoHeight === HEIGHTS[2]);
      for (const { url } of tab.cdn.requests) if (url.includes("chunk-stream2")) assert.match(url, /entitlement=/);
      tab.run("close");
      await tab.waitUntil("it is closed", ({ isClosed }) => isClosed);
    }
    assert.ok(sumEarnings() <= 0.9 * (payerTotals[0].spent + payerTotals[1].spent));
    assert.equal(await readCash(device.account), sumEarnings() - QUALITY_PRICE);
  });
});
