// Every way in which a page can end leaves the uploader paid and the payer's escrow free.
import assert from "node:assert/strict";
import { join } from "node:path";
import { after, before, describe, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { findSkipReason, launchBrowser, openTab, Player } from "./browser.js";
import { ALLOWANCE, Cluster, waitUntil, WEB_DIRECTORY } from "./cluster.js";

const SEED = Number(process.env.SETTLEMENT_SEED ?? 1);
const EARNED_FRACTION = 0.9;
const REFUND_TIMEOUT_MS = 60_000;

/** Returns a generator of numbers from 0 up to 1 (Park and Miller's minimal standard). */
function createRandom(seed) {
  let state = seed + 12_345;
  return () => (state = (state * 48_271) % 2_147_483_647) / 2_147_483_647;
}

const sum = (values) => values.reduce((total, value) => total + value, 0);

for (const [browserName, waveCount, pairsPerWave] of [
  ["chrome", 4, 5],
  ["firefox", 1, 2],
]) {
  describe(`pages that end in ${browserName}`, { skip: findSkipReason(browserName) }, () => {
    let cluster, browser;

    before(async () => {
      cluster = await Cluster.start();
      browser = await launchBrowser(browserName);
    });
    after(async () => {
      await browser?.close();
      await cluster?.stop();
    });

    /** Opens `count` uploaders and payers of one swarm, and waits until each payer has paid. */
    async function startPairs(prefix, count) {
      const listAccounts = (role) => Array.from({ length: count }, (_, index) => `${prefix}-${role}${index}`);
      await cluster.grantAllowance(...listAccounts("payer"));
      const openPlayers = async (role, start) => {
        const starts = [];
        for (const account of listAccounts(role)) {
          const player = await Player.open(browser, cluster, account);
          starts.push(start(player).then(() => player));
        }
        return Promise.all(starts);
      };
      const uploaders = await openPlayers("uploader", async (player) => {
        await player.page.$eval("#upload", (control) => control.click());
        await player.bufferInterval(40, 120);
      });
      const payers = await openPlayers("payer", async (player) => {
        await player.playFrom(40);
        await player.waitUntil("it has paid", () => window.statistics?.spent > 0);
      });
      await waitUntil("a page shows earnings", async () => sum(await Promise.all(uploaders.map(readEarned))) > 0);
      return { uploaders, payers };
    }

    /** A user's close always runs `beforeunload`. Without it, Chromium shows that `pagehide` is enough. */
    async function closeTab({ page }) {
      await page.close({ runBeforeUnload: browserName === "firefox" });
      await waitUntil("the tab is closed", () => page.isClosed());
    }

    const readEarned = (player) => player.page.evaluate(() => Math.round(1e6 * Number(window.earned.textContent)) || 0);

    /** Checks that no escrow remains, and that the uploaders have what they were shown and what the payers paid. */
    async function checkLedger(payers, shownEarnings) {
      const readBalances = (accounts) => Promise.all(accounts.map((account) => cluster.run("balance", account)));
      const payerAccounts = payers.map(({ account }) => account);
      let balances;
      try {
        const isRefunded = async () => (balances = await readBalances(payerAccounts)).every(({ escrow }) => !escrow);
        await waitUntil("no escrow remains", isRefunded, REFUND_TIMEOUT_MS);
      } catch (error) {
        const remaining = payerAccounts.map((account, index) => `${account} ${balances[index].escrow}`);
        throw new Error(`seed ${SEED}: escrow remains: ${remaining.join(", ")}`, { cause: error });
      }
      const earnings = (await readBalances([...shownEarnings.keys()])).map(({ cash }) => cash);
      for (const [index, [account, shown]] of [...shownEarnings].entries()) {
        assert.ok(earnings[index] >= shown, `seed ${SEED}: ${account} was shown ${shown}, and has ${earnings[index]}`);
      }
      assert.equal(sum(earnings), EARNED_FRACTION * sum(balances.map(({ allowance }) => ALLOWANCE - allowance)));
    }

    test(`${waveCount * pairsPerWave} pairs close or reload in random order`, async () => {
      const random = createRandom(SEED);
      const [allPayers, shownEarnings] = [[], new Map()];
      // A small machine cannot decode all the videos at once.
      for (let wave = 0; wave < waveCount; wave++) {
        const { uploaders, payers } = await startPairs(`wave${wave}`, pairsPerWave);
        allPayers.push(...payers);
        const plans = [...uploaders, ...payers].map((player) => ({
          player,
          delayMs: 4000 * random(),
          reloads: random() < 0.5,
          secondDelayMs: 3000 * random(),
        }));
        const recordEarnings = async (player) => {
          if (!uploaders.includes(player)) return;
          const earned = await readEarned(player);
          shownEarnings.set(player.account, (shownEarnings.get(player.account) ?? 0) + earned);
        };
        const endPage = async ({ player, delayMs, reloads, secondDelayMs }) => {
          await sleep(delayMs);
          if (reloads) {
            await recordEarnings(player);
            await player.page.reload();
            await sleep(secondDelayMs);
          }
          await recordEarnings(player);
          await closeTab(player);
        };
        await Promise.all(plans.map(endPage));
      }
      await checkLedger(allPayers, shownEarnings);
      await cluster.run("audit");
    });

    /** Closes a pair whose uploader is offline, so that its tokens stay in its wallet. */
    async function leaveUnsettledWallet(prefix) {
      const { uploaders, payers } = await startPairs(prefix, 1);
      const [uploader] = uploaders;
      await uploader.page.evaluate(() => (WebSocket.prototype.send = () => undefined));
      const shownEarnings = new Map([[uploader.account, await readEarned(uploader)]]);
      await closeTab(uploader);
      await closeTab(payers[0]);
      assert.notEqual((await cluster.run("balance", payers[0].account)).escrow, 0);
      return { account: uploader.account, payers, shownEarnings };
    }

    test("a page that was offline when it closed settles when it returns", async () => {
      const { account, payers, shownEarnings } = await leaveUnsettledWallet("offline");
      const returned = await Player.open(browser, cluster, account);
      await checkLedger(payers, shownEarnings);
      await returned.close();
    });

    if (browserName !== "chrome") return;

    test("a classic script with wasmUrl settles a wallet that it does not adopt", async () => {
      const { account, payers, shownEarnings } = await leaveUnsettledWallet("leftover");
      const { token } = await cluster.run("login-token", account);
      const page = await openTab(browser);
      await page.setBypassCSP(true);
      // No module is beside this page, which shares the storage of the player page.
      await page.goto(`${cluster.originUrl}/healthz`);
      await page.addScriptTag({ path: join(WEB_DIRECTORY, "dist", "chunkpay.min.js") });
      await page.evaluate(
        async (account, token, publisherKey) => {
          // The session adopts the wallet with the lowest key, which is this empty one.
          const request = indexedDB.open("chunkpay");
          await new Promise((resolve) => (request.onsuccess = resolve));
          const transaction = request.result.transaction("wallets", "readwrite");
          transaction.objectStore("wallets").put(undefined, [account, ""]);
          await new Promise((resolve) => (transaction.oncomplete = resolve));
          const formatSocketUrl = () => `ws://${location.host}/player/v1/connect`;
          window.library = new window.chunkpayLibrary.Chunkpay({
            title: "sample",
            titleUrl: "/titles/sample/",
            publisherKey,
            wasmUrl: "/player/chunkpay.wasm",
            swarm: { account, gatewayUrl: "/player", login: () => token, formatSocketUrl },
          });
        },
        account,
        token,
        cluster.publisherKey,
      );
      await checkLedger(payers, shownEarnings);
      await page.close();
    });

    test("a page settles when it is frozen or cached, and continues when it returns", async () => {
      const { uploaders, payers } = await startPairs("frozen", 1);
      const [uploader] = uploaders;
      const shownEarnings = new Map([[uploader.account, await readEarned(uploader)]]);
      const devTools = await uploader.page.createCDPSession();
      await devTools.send("Page.setWebLifecycleState", { state: "frozen" });
      await checkLedger(payers, shownEarnings);
      await closeTab(payers[0]);
      await devTools.send("Page.setWebLifecycleState", { state: "active" });

      await cluster.grantAllowance("later");
      payers.push(await Player.open(browser, cluster, "later"));
      await payers[1].playFrom(40);
      await payers[1].waitUntil("it has paid", () => window.statistics?.spent > 0);
      await closeTab(payers[1]);
      shownEarnings.set(uploader.account, await readEarned(uploader));
      await uploader.page.evaluate(() => (window.isSameDocument = true));
      await uploader.page.goto(`${cluster.originUrl}/player/catalog`);
      await checkLedger(payers, shownEarnings);
      await uploader.page.goBack();
      assert.ok(await uploader.page.evaluate(() => window.isSameDocument), "the back/forward cache was not used");
      assert.equal(
        (await uploader.page.evaluate(() => window.chunkpay.getBalance())).cash,
        (await cluster.run("balance", uploader.account)).cash,
      );
    });
  });
}
