// A purchase has one effect, at the price shown, on every device of the account.
import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { after, afterEach, before, beforeEach, describe, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { findSkipReason, launchBrowser, Player } from "./browser.js";
import { Cluster, waitUntil } from "./cluster.js";

const [CASH, QUALITY_PRICE] = [5_000_000, 500_000];

describe("purchases on the player page", { skip: findSkipReason("chrome") }, () => {
  let cluster, browser, context;

  before(async () => {
    cluster = await Cluster.start();
    browser = await launchBrowser("chrome");
  });
  beforeEach(async () => (context = await browser.createBrowserContext()));
  afterEach(() => context.close());
  after(async () => {
    await browser?.close();
    await cluster?.stop();
  });

  const waitForButtons = (player) => player.waitUntil("it can buy", () => !window["buy-quality"].disabled);
  const waitForText = (player, id, text) =>
    player.waitUntil(`${id} says "${text}"`, (id, text) => window[id].textContent.includes(text), id, text);
  const readCash = async (account) => (await cluster.run("balance", account)).cash;

  const pressButton = async (player, selector, expectedText) => {
    await waitForButtons(player);
    await player.page.click(selector);
    await waitForText(player, "purchase", expectedText);
  };

  const openBuyer = async (account) => {
    await cluster.run("deposit", account, CASH);
    await cluster.run("bill-amount", account, 2_000_000);
    const player = await Player.open(context, cluster, account);
    await waitForButtons(player);
    return player;
  };

  test("a purchase unlocks the premium rendition, also after a reload and on other devices", async (t) => {
    const player = await Player.open(context, cluster, "buyer");
    await player.waitUntil("the picture has 480 lines", () => window.video.videoHeight === 480);
    const readLock = () => [window.hls.levels.length, window.quality.querySelector("[value='2']").disabled];
    assert.deepEqual(await player.page.evaluate(readLock), [2, true]);
    assert.equal(await player.page.evaluate(async () => (await fetch("/titles/sample/720p/segment0.m4s")).status), 403);
    await pressButton(player, "#buy-quality", "Not enough cash");

    const otherDevice = await browser.createBrowserContext();
    t.after(() => otherDevice.close());
    const openTab = await Player.open(otherDevice, cluster, "buyer");
    await cluster.run("deposit", "buyer", 1_000_000);
    await pressButton(player, "#buy-quality", "You paid 0.50");
    await player.waitUntil("it has the premium level", () => window.hls.levels.length === 3);
    assert.deepEqual(await player.page.evaluate(readLock), [3, false]);
    await player.page.reload();
    for (const tab of [player, openTab]) {
      await tab.playFrom(60, "720p");
      await tab.waitUntil("the picture has 720 lines", () => window.video.videoHeight === 720);
      await waitForText(tab, "premium", "Premium lasts until");
    }

    await pressButton(player, "#pay-bill", "no further reduction");
    await cluster.run("bill-amount", "buyer", 300_000);
    await player.page.locator("#bill-amount").fill("0.29");
    await pressButton(player, "#pay-bill", "Your bill is 0.29 lower");
    await waitForText(player, "bill-hint", "up to 0.01 more");
    assert.equal(await readCash("buyer"), 210_000);
    await player.close();
  });

  test("the library reads the entitlement by itself, in an empty browser and in an open tab", async () => {
    const player = await openBuyer("traveller");
    /** Starts a second Chunkpay, of which the page asks nothing. */
    const startLibrary = (tab) =>
      tab.page.evaluate(async () => {
        const { publisher_key: publisherKey } = await (await fetch("/player/catalog")).json();
        const body = JSON.stringify({ account: "traveller" });
        window.library = new window.chunkpay.constructor({
          title: "sample",
          titleUrl: "/titles/sample/",
          publisherKey,
          swarm: {
            account: "empty store",
            gatewayUrl: "/player",
            login: async () => (await (await fetch("/player/login", { method: "POST", body })).json()).token,
            formatSocketUrl: () => `ws://${location.host}/player/v1/connect`,
          },
        });
      });
    await cluster.run("spend", "traveller", QUALITY_PRICE, "--on", "quality");
    await startLibrary(player);
    const expiresAtMs = await player.waitUntil("it is entitled", () => window.library.entitlement?.expiresAtMs);

    const otherTab = await Player.open(context, cluster, "traveller");
    await startLibrary(otherTab);
    await otherTab.page.evaluate((amount) => window.library.spend("quality", amount), QUALITY_PRICE);
    await player.waitUntil(
      "its entitlement is an hour longer",
      (expected) => window.library.entitlement.expiresAtMs === expected,
      expiresAtMs + 3_600_000,
    );
  });

  test("a bill amount may have a decimal comma, but no thousands separator", async () => {
    const player = await openBuyer("comma");
    const typeAmount = async (text) => {
      await player.page.$eval("#bill-amount", (input) => (input.value = ""));
      await player.page.type("#bill-amount", text);
      return player.page.$eval("#bill-amount", (input) => input.checkValidity());
    };
    for (const text of ["1,000", "1.000", "1,000.50", "0", "0,00", "-1", "1e3", "1 5", "."]) {
      assert.equal(await typeAmount(text), false, text);
    }
    await typeAmount("0,25");
    await pressButton(player, "#pay-bill", "Your bill is 0.25 lower");
    await typeAmount("abc");
    await pressButton(player, "#pay-bill", "Nothing was charged");
    assert.equal(await readCash("comma"), CASH - 250_000);
  });

  test("a purchase with the keyboard keeps the focus, and a held key makes no second one", async () => {
    const player = await openBuyer("typist");
    const { keyboard } = player.page;
    const waitForLock = (isLocked) =>
      player.waitUntil(`the lock is ${isLocked}`, (text) => window["pay-bill"].ariaDisabled === text, `${isLocked}`);
    const readFocus = () => player.page.evaluate(() => document.activeElement.id);
    await player.page.focus("#bill-amount");
    await keyboard.press("Tab");
    await keyboard.down("Enter");
    await waitForText(player, "purchase", "Your bill is 0.10 lower");
    assert.equal(await readFocus(), "pay-bill");
    await waitForText(player, "bill-hint", "lowered this bill by 0.10");
    await waitForLock(false);
    assert.equal(await readFocus(), "pay-bill");

    await keyboard.down("Enter"); // This is a repetition.
    await keyboard.up("Enter");
    assert.equal(await player.page.evaluate(() => window["pay-bill"].ariaDisabled), "false");
    // The second press meets a button that is locked, but not disabled.
    await player.page.evaluate(() => [0, 1].forEach(() => document.activeElement.click()));
    await waitForText(player, "bill-hint", "lowered this bill by 0.20");
    await waitForLock(false);
    assert.equal(await readCash("typist"), CASH - 200_000);
  });

  test("a bill amount above the cash names the limit of billing only if it exceeds that too", async () => {
    await cluster.run("deposit", "poor", 100_000);
    await cluster.run("bill-amount", "poor", 300_000);
    const player = await Player.open(context, cluster, "poor");
    await player.page.locator("#bill-amount").fill("0.31");
    await pressButton(player, "#pay-bill", "Billing allows no further reduction of that size");
    await player.page.locator("#bill-amount").fill("0.30");
    await pressButton(player, "#pay-bill", "Not enough cash");
  });

  test("the suggested command passes any account to a shell as one argument", async () => {
    for (const [account, separator] of [
      [`o'brien; echo "$HOME" *`, []],
      ["-x", ["--"]],
    ]) {
      const page = await context.newPage();
      await page.goto(`${cluster.originUrl}/?${new URLSearchParams({ account })}`);
      await page.waitForFunction(() => window["funding-command"].textContent);
      const command = await page.$eval("#funding-command", (element) => element.textContent);
      await page.close();
      const output = execFileSync("sh", ["-c", `chunkpay() { printf '%s\\n' "$@"; }; ${command}`], {
        encoding: "utf8",
      });
      assert.deepEqual(output.trimEnd().split("\n"), [
        "deposit",
        "--class",
        "allowance",
        ...separator,
        account,
        "5000000",
      ]);
    }
  });

  test("the outcome of a purchase is on screen", async () => {
    const player = await openBuyer("reader");
    for (const [width, height, selector, text] of [
      [1280, 800, "#buy-quality", "You paid"],
      [390, 844, "#pay-bill", "lower"],
    ]) {
      await player.page.setViewport({ width, height });
      await pressButton(player, selector, text);
      const { top, bottom, scrollY } = await player.page.evaluate(() => ({
        ...window.purchase.getBoundingClientRect().toJSON(),
        scrollY: window.scrollY,
      }));
      assert.ok(top >= 0 && bottom <= height && (width < 1280 || scrollY === 0), `${top} to ${bottom} at ${scrollY}`);
    }
  });

  test("repeated clicks buy once", async () => {
    const player = await openBuyer("clicker");
    for (const [selector, expectedText] of [
      ["#buy-quality", "You paid"],
      ["#pay-bill", "lower"],
    ]) {
      await waitForButtons(player);
      await player.page.$eval(selector, async (button) => {
        for (const delayMs of [0, 150, 250, 350]) {
          button.click();
          await new Promise((resolve) => setTimeout(resolve, delayMs));
        }
      });
      await waitForText(player, "purchase", expectedText);
    }
    await waitForButtons(player);
    assert.equal(await readCash("clicker"), CASH - QUALITY_PRICE - 100_000);
  });

  test("a click just after another tab's purchase has changed the offer buys nothing", async () => {
    const tabs = [await openBuyer("two-tabs"), await Player.open(context, cluster, "two-tabs")];
    for (const [selector, offerId, expectedText] of [
      ["#buy-quality", "quality-offer", "You paid"],
      ["#pay-bill", "bill-hint", "lower"],
    ]) {
      await waitForButtons(tabs[1]);
      await tabs[1].page.$eval(
        selector,
        (button, offerId) => {
          window.clicking = new Promise((resolve) =>
            new MutationObserver(resolve).observe(window[offerId], { childList: true }),
          ).then(() => button.click());
        },
        offerId,
      );
      await pressButton(tabs[0], selector, expectedText);
      await tabs[1].page.evaluate(() => window.clicking);
    }
    await waitForButtons(tabs[1]);
    assert.equal(await readCash("two-tabs"), CASH - QUALITY_PRICE - 100_000);
    await waitForText(tabs[1], "purchase", "A purchase has just been made");
  });

  test("a purchase that a reload interrupts before any request has left is reported", async () => {
    const player = await openBuyer("interrupted");
    await player.page.evaluate(() => (WebSocket.prototype.send = () => undefined));
    await pressButton(player, "#pay-bill", "Paying 0.10 for your bill");
    await player.page.reload();
    await waitForText(player, "purchase", "Nothing was charged");
    assert.equal(await readCash("interrupted"), CASH);
  });

  for (const [purpose, selector, amount] of [
    ["quality", "#buy-quality", QUALITY_PRICE],
    ["bill", "#pay-bill", 100_000],
  ]) {
    test(`a reloaded tab learns that another has paid for ${purpose} while the gateways were paused`, async (t) => {
      const account = `paused-${purpose}`;
      const tabs = [await openBuyer(account), await Player.open(context, cluster, account)];
      await waitForButtons(tabs[1]);
      const signalGateways = (signal) => cluster.processIds.gateway.forEach((id) => process.kill(id, signal));
      t.after(() => signalGateways("SIGCONT"));
      signalGateways("SIGSTOP");
      await Promise.all(tabs.map((tab) => tab.page.$eval(selector, (button) => button.click())));
      for (const tab of tabs) await waitForText(tab, "purchase", "Paying");
      await tabs[1].page.reload();
      await waitForText(tabs[1], "purchase", "Try again");
      signalGateways("SIGCONT");
      await waitUntil("the first tab has paid", async () => (await readCash(account)) < CASH);
      await waitForText(tabs[1], "purchase", "Another tab or device has just made this purchase");
      await waitForButtons(tabs[1]);
      assert.match(await tabs[1].page.evaluate(() => window.purchase.textContent), /^Another tab/);
      assert.equal(await readCash(account), CASH - amount);
    });
  }

  test("a quote buys once, and only at its price", async (t) => {
    const tabs = [await openBuyer("quoted"), await Player.open(context, cluster, "quoted")];
    const getQuote = () => tabs[0].page.evaluate(() => window.chunkpay.getQuote());
    const buy = (tab, purpose, quote) =>
      tab.page.evaluate(
        (purpose, quote) =>
          window.chunkpay.spend(purpose, quote.qualityPrice, quote).then(
            () => "ok",
            (error) => error.code,
          ),
        purpose,
        quote,
      );
    for (const purpose of ["quality", "bill"]) {
      const quote = await getQuote();
      const codes = await Promise.all(tabs.map((tab) => buy(tab, purpose, quote)));
      assert.deepEqual(codes.sort(), ["already_purchased", "ok"]);
    }

    const oldQuote = await getQuote();
    await cluster.run("settings", "--quality-price", 2_000_000);
    t.after(() => cluster.run("settings", "--quality-price", QUALITY_PRICE));
    await waitForText(tabs[1], "quality-price", "2.00");
    assert.equal(await buy(tabs[0], "quality", oldQuote), "price_changed");
    await pressButton(tabs[1], "#buy-quality", "You paid 2.00");
    assert.equal((await getQuote()).qualityExpiresAtMs, oldQuote.qualityExpiresAtMs + 3_600_000);
    assert.equal(await readCash("quoted"), CASH - 2 * QUALITY_PRICE - 2_000_000);
  });

  for (const [name, isDelivered] of [
    ["request", false],
    ["reply", true],
  ]) {
    test(`a purchase whose ${name} is lost blocks the buttons, and is reported after a reload`, async () => {
      const player = await openBuyer(name);
      await player.page.evaluate((isDelivered) => {
        const PURCHASE_TYPE = 44;
        // A message has a type of 1 byte, a request ID of 4 and a body length of 2.
        const listMessageTypes = (frame) =>
          frame.length ? [frame[0], ...listMessageTypes(frame.subarray(7 + frame[5] + 256 * frame[6]))] : [];
        const send = WebSocket.prototype.send;
        WebSocket.prototype.send = function (frame) {
          if (listMessageTypes(frame).includes(PURCHASE_TYPE)) {
            window.isPurchaseSent = true;
            this.onmessage = null;
          }
          if (isDelivered || !window.isPurchaseSent) send.call(this, frame);
        };
      }, isDelivered);
      await pressButton(player, "#pay-bill", "Paying 0.10 for your bill");
      await player.waitUntil("the purchase has left", () => window.isPurchaseSent);
      if (isDelivered) await waitUntil("it is charged", async () => (await readCash(name)) < CASH);
      await sleep(3000); // Longer than the buttons stay locked after a completed purchase.
      assert.ok(await player.page.evaluate(() => window["buy-quality"].disabled && window["pay-bill"].disabled));

      await player.page.reload();
      await waitForText(player, "purchase", "Your bill is 0.10 lower");
      assert.equal(await readCash(name), CASH - 100_000);
    });
  }
});
