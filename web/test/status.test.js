// What the player page says is true while the nodes of its cluster are paused and killed.
import assert from "node:assert/strict";
import { after, before, describe, test } from "node:test";
import { findSkipReason, launchBrowser, openTab, Player, shiftClock } from "./browser.js";
import { Cluster, waitUntil } from "./cluster.js";

describe("the player page's status", { skip: findSkipReason("chrome") }, () => {
  let cluster, browser, player;

  before(async () => {
    cluster = await Cluster.start();
    browser = await launchBrowser("chrome");
    player = await Player.open(browser, cluster, "viewer");
  });
  after(async () => {
    await browser?.close();
    await cluster?.stop();
  });

  const signalRole = (role, signal) => cluster.processIds[role].forEach((id) => process.kill(id, signal));

  const waitForStatus = (pattern) =>
    player.waitUntil(
      `the status matches ${pattern}`,
      (source) => new RegExp(source).test(`${window.connection.textContent}. ${window.explanation.textContent}`),
      pattern.source,
    );

  const waitForCurrentBalance = (isCurrent) =>
    player.waitUntil(
      `the balance is ${isCurrent ? "current" : "marked as old, and nothing can be bought"}`,
      (isCurrent) => window.stale.hidden === isCurrent && window["buy-quality"].disabled === !isCurrent,
      isCurrent,
    );

  test("explains a lack of funds, debt, promo and both off switches", async () => {
    await waitForStatus(/no allowance to pay peers/);
    await cluster.run("deposit", "viewer", 700_000, "--reference", "card-1", "--disputable");
    await cluster.run("spend", "viewer", 500_000, "--on", "quality");
    await cluster.run("chargeback", "viewer", "card-1");
    await cluster.run("deposit", "viewer", 250_000, "--class", "promo");
    await waitForStatus(/account in debt/);
    const readRows = () => ["debt-row", "promo-row"].map((id) => !window[id].hidden && window[id].innerText);
    await player.waitUntil("it shows the promo", () => !window["promo-row"].hidden);
    const [debt, promo] = await player.page.evaluate(readRows);
    assert.match(debt, /reversed[^]*0\.50$/);
    assert.match(promo, /only pays peers[^]*0\.25$/);
    await cluster.run("deposit", "viewer", 500_000);
    await cluster.grantAllowance("viewer");
    await waitForStatus(/No other viewer is uploading/);
    await cluster.run("settings", "--rollout", 0);
    await waitForStatus(/operator has switched peers off/);
    await cluster.run("settings", "--rollout", 100);
    await waitForStatus(/No other viewer is uploading/);
  });

  test("remembers the switches and the upload cap, from the first request on", async () => {
    await player.page.click("#upload");
    await player.page.click("#use-peers");
    await player.page.select("#upload-cap", "3000000");
    await player.page.reload();
    const readSettings = () => window.chunkpay?.settings;
    const { upload, originOnly, uploadBitsPerSecond } = await player.waitUntil("it has started", readSettings);
    assert.deepEqual([upload, originOnly, uploadBitsPerSecond], [true, true, 3_000_000]);
    await waitForStatus(/You switched peers off/);
    await player.page.click("#use-peers");
  });

  async function openPage(t, query, prepare) {
    const page = await openTab(browser);
    t.after(() => page.close());
    await prepare?.(page);
    await page.goto(`${cluster.originUrl}/${query}`);
    return page;
  }

  const waitForText = (page, pattern) =>
    waitUntil(`the page matches ${pattern}`, async () =>
      pattern.test(await page.evaluate(() => document.body.innerText)),
    );

  test("plays nothing without an account, or with an unknown title", async (t) => {
    for (const [query, pattern] of [
      ["", /Enter an account[^]*Not playing/],
      ["?account=viewer&title=absent", /No such title[^]*Not playing/],
    ]) {
      const page = await openPage(t, query);
      await waitForText(page, pattern);
      assert.equal(await page.evaluate(() => window.chunkpay), undefined);
    }
  });

  test("names a refused login, a missing module and a frozen account", async (t) => {
    for (const status of [200, 401]) {
      const replaceLogin = (status) => {
        const fetch = window.fetch;
        window.fetch = async (url, init) =>
          url === "/player/login" ? Response.json({ token: "invalid" }, { status }) : fetch(url, init);
      };
      await waitForText(
        await openPage(t, "?account=refused", (page) => page.evaluateOnNewDocument(replaceLogin, status)),
        /login refused/,
      );
    }
    const removeModule = (page) => page.evaluateOnNewDocument(() => delete window.WebAssembly);
    await waitForText(await openPage(t, "?account=old", removeModule), /no peer module/);
    await cluster.grantAllowance("suspect");
    const page = await openPage(t, "?account=suspect");
    await page.waitForFunction(() => !window["buy-quality"].disabled);
    await page.evaluate(() => {
      window.shownTexts = [];
      const recordText = () => window.shownTexts.push(window.explanation.textContent, window.purchase.textContent);
      new MutationObserver(recordText).observe(document.body, { childList: true, subtree: true });
    });
    await cluster.run("grant-quality", "suspect", "1h", "--reference", "gift");
    await page.waitForFunction(() => window.purchase.textContent !== "");
    await cluster.run("freeze", "suspect");
    await waitForText(page, /account frozen/);
    const shownTexts = await page.evaluate(() => window.shownTexts);
    assert.deepEqual(
      shownTexts.filter((text) => /operator has switched|purchase has just/.test(text)),
      [],
    );
  });

  test("names blocked WebRTC while another viewer uploads", async (t) => {
    const native = await cluster.startNativePeer("reachable");
    t.after(() => native.stop());
    for (let index = 0; index < 85; index++) await native.readSegment("480p", index);
    await cluster.grantAllowance("blocked");
    const allowOnlyRelays = () => {
      window.RTCPeerConnection = class extends RTCPeerConnection {
        constructor(configuration) {
          super({ ...configuration, iceTransportPolicy: "relay" });
        }
      };
    };
    for (const [block, pattern] of [
      [() => delete window.RTCPeerConnection, /WebRTC blocked/],
      [allowOnlyRelays, /WebRTC blocked/],
      [() => (RTCPeerConnection.prototype.setRemoteDescription = async () => undefined), /firewall may block WebRTC/],
    ]) {
      await waitForText(await openPage(t, "?account=blocked", (page) => page.evaluateOnNewDocument(block)), pattern);
    }
  });

  test("says that premium has ended, and continues in standard quality", async () => {
    await cluster.run("deposit", "expiring", 1_000_000);
    const viewer = await Player.open(browser, cluster, "expiring");
    await viewer.waitForConnection();
    // Each purchase adds 9 s. They last until premium plays, however long that takes.
    const selectPremium = async () => {
      let { entitlement } = await window.chunkpay.getQuote();
      if (!(entitlement?.expiresAtMs > Date.now() + 10_000))
        ({ entitlement } = await window.chunkpay.spend("quality", 1250));
      if (window.hls.levels.length === 3 && window.hls.manualLevel !== 2) window.hls.nextLevel = 2;
      return window.video.videoHeight === 720 && window.notice.textContent === "" && entitlement.expiresAtMs;
    };
    const expiresAtMs = await viewer.waitUntil("it plays premium", selectPremium);
    await waitForText(viewer.page, /premium time has ended/);
    // A ticket's time is in whole seconds.
    assert.ok(Date.now() > expiresAtMs - 1000);
    await viewer.waitUntil("it plays standard quality", () => window.video.videoHeight < 720);
    assert.ok(await viewer.page.evaluate(() => window.quality.querySelector("[value='2']").disabled));
    await viewer.close();
  });

  test("keeps premium and the chosen quality when the clock is set forward", async () => {
    await cluster.run("deposit", "stepping", 1_000_000);
    await cluster.run("spend", "stepping", 500_000, "--on", "quality");
    const viewer = await Player.open(browser, cluster, "stepping");
    await viewer.playFrom(0, "720p");
    await viewer.waitForConnection();
    // No quote returns while the page checks the entitlement several times.
    await viewer.page.evaluate(() => (WebSocket.prototype.send = () => undefined));
    await viewer.page.evaluate(shiftClock, 7_200_000);
    await viewer.page.evaluate(() => new Promise((resolve) => setTimeout(resolve, 1000)));
    assert.deepEqual(await viewer.page.evaluate(() => [window.notice.textContent, window.hls.manualLevel]), ["", 2]);
    await viewer.page.close();
  });

  test("a notice is in plain words, and clears", async () => {
    const poorer = await Player.open(browser, cluster, "poorer");
    await poorer.waitForPlayback();
    // The player's playlist lacks the premium level, so only a direct request can be refused.
    await poorer.page.evaluate(async () => {
      const send = async ({ url }) => ({ status: (await fetch(url)).status, url, data: new ArrayBuffer(0) });
      const { signal } = new AbortController();
      await window.chunkpay.load({
        kind: "segment",
        url: "/titles/sample/720p/segment0.m4s",
        headers: {},
        signal,
        send,
      });
    });
    await poorer.waitUntil("it explains", () => window.notice.textContent.includes("need a purchase"));
    await poorer.playFrom(10);
    await poorer.waitUntil("the notice clears", () => window.notice.hidden);
    await poorer.close();
  });

  test("playback continues after an outage that outlasts the retries of hls.js", async () => {
    const viewer = await Player.open(browser, cluster, "interrupted");
    await viewer.playFrom(0);
    await viewer.waitForPlayback();
    await viewer.page.evaluate(() =>
      Object.assign(window.hls.config.fragLoadPolicy.default, { maxTimeToFirstByteMs: 300, timeoutRetry: null }),
    );
    signalRole("origin", "SIGSTOP");
    try {
      await viewer.waitUntil("hls.js gives up", () => window.notice.textContent.includes("could not be loaded"));
    } finally {
      signalRole("origin", "SIGCONT");
    }
    await viewer.page.evaluate(() => {
      window.hls.config.fragLoadPolicy.default.maxTimeToFirstByteMs = 10_000;
      window.stalledAt = window.video.buffered.end(window.video.buffered.length - 1);
    });
    await viewer.waitUntil("it plays on", () => window.video.currentTime > window.stalledAt + 1);
    await viewer.close();
  });

  test("the video and its controls fit a phone in both orientations", async () => {
    for (const [width, height] of [
      [844, 390],
      [568, 320],
      [320, 568],
    ]) {
      await player.page.setViewport({ width, height });
      const extent = await player.page.evaluate(() => {
        scrollTo(0, 0);
        return [document.documentElement.scrollWidth, window.quality.getBoundingClientRect().bottom];
      });
      assert.ok(extent[0] <= width && extent[1] <= height, `${extent} exceeds ${width} by ${height}`);
    }
  });

  for (const [role, pattern] of [
    ["broker", /payments delayed/],
    ["gateway", /payments delayed|no gateway/],
    ["origin", /origin is not answering/],
  ]) {
    test(`with each ${role} paused, and then resumed`, async () => {
      await waitForCurrentBalance(true);
      signalRole(role, "SIGSTOP");
      try {
        await waitForStatus(pattern);
        await waitForCurrentBalance(false);
      } finally {
        signalRole(role, "SIGCONT");
      }
      await waitForStatus(/^Playing from the origin\./);
      await waitForCurrentBalance(true);
    });
  }

  test("with the brokers, the gateways and the origin killed while a peer serves", async (t) => {
    const native = await cluster.startNativePeer("seeder");
    t.after(() => native.stop("SIGKILL"));
    for (let index = 0; index < 85; index++) await native.readSegment("480p", index);
    // A new page has an empty cache, and so keeps needing its peer.
    await player.page.reload();
    await player.playFrom(0);
    await waitForStatus(/^Playing from 1 peer\./);
    await player.waitForGrowth("peerBytes", 1);
    signalRole("broker", "SIGKILL");
    await waitForStatus(/^Playing from 1 peer, payments delayed/);
    signalRole("gateway", "SIGKILL");
    await waitForStatus(/^Playing from 1 peer, no gateway/);
    await player.waitForGrowth("peerBytes", 1);
    signalRole("origin", "SIGKILL");
    await waitForStatus(/origin is not answering/);
    await waitForCurrentBalance(false);
  });
});
