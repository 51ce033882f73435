import assert from "node:assert/strict";
import { readFile } from "node:fs/promises";
import { after, before, describe, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { findSkipReason, launchBrowser, Player } from "./browser.js";
import { ALLOWANCE, CHUNK_BYTES, Cluster, SEGMENT_SECONDS } from "./cluster.js";

const [PRICE, FEE] = [100, 10];

for (const browserNames of [["chrome"], ["firefox"], ["chrome", "firefox"]]) {
  const skip = browserNames.map(findSkipReason).find(Boolean);
  describe(`two pages in ${browserNames.join(" and ")}, and a native peer`, { skip }, () => {
    let cluster, browsers, alice, bob, native;

    before(async () => {
      cluster = await Cluster.start();
      browsers = await Promise.all(browserNames.map((name) => launchBrowser(name)));
      await cluster.grantAllowance("alice", "bob", "native");
      native = await cluster.startNativePeer("native");
      alice = await Player.open(browsers[0], cluster, "alice");
      bob = await Player.open(await browsers.at(-1).createBrowserContext(), cluster, "bob");
      for (const player of [alice, bob]) {
        await player.waitForConnection();
        await player.page.evaluate(() => window.video.pause());
      }
    });

    after(async () => {
      for (const browser of browsers ?? []) await browser.close();
      await cluster?.stop();
    });

    // Each test uses an interval of the title that exactly one uploader holds. Its first 15 s are below the
    // buffer floor, and a native peer holds 15 s more than it has read.

    test("a page downloads from the native peer, and does not upload by default", async () => {
      for (let index = 10; index < 30; index++) await native.readSegment("480p", index);
      await alice.playFrom(20);
      await alice.waitForGrowth("peerBytes", 4 * CHUNK_BYTES);
      await alice.waitForPlayback();
      assert.ok(native.getStatus().uploaded_bytes > 0);
      assert.equal((await alice.getStatistics()).uploadedBytes + (await bob.getStatistics()).uploadedBytes, 0);
    });

    test("the second page downloads from the first", async () => {
      await alice.page.click("#upload");
      await alice.bufferInterval(76, 120);
      await bob.playFrom(76);
      await Promise.all([bob.waitForGrowth("peerBytes", 4 * CHUNK_BYTES), alice.waitForGrowth("earned", 1)]);
      await bob.waitForPlayback();
    });

    test("the native peer downloads from a page", async () => {
      // Its earlier searches found no uploader, so the next waits for up to 55 s, unless the rendition changes.
      await native.readSegment("240p", 76 / SEGMENT_SECONDS - 1);
      await sleep(SEGMENT_SECONDS * 1000);
      for (let index = 76 / SEGMENT_SECONDS; native.getStatus().peer_bytes < 4 * CHUNK_BYTES; index++) {
        assert.ok(index < 120 / SEGMENT_SECONDS, "the native peer played the whole interval without peers");
        const expected = await readFile(cluster.resolveOriginPath("sample", "480p", `segment${index}.m4s`));
        assert.ok(expected.equals(await native.readSegment("480p", index)));
        await sleep(SEGMENT_SECONDS * 1000); // The pace of a player.
      }
    });

    test("the first page downloads from the second", async () => {
      await bob.page.click("#upload");
      await bob.bufferInterval(136, 178);
      await alice.playFrom(136);
      await Promise.all([alice.waitForGrowth("peerBytes", 4 * CHUNK_BYTES), bob.waitForGrowth("earned", 1)]);
      await alice.waitForPlayback();
    });

    test("balances change by exactly what was served", async () => {
      const totals = { alice: await alice.close(), bob: await bob.close() };
      const status = await native.stop();
      totals.native = { ...status, peerBytes: status.peer_bytes, uploadedBytes: status.uploaded_bytes };
      const sum = (name) => Object.values(totals).reduce((total, viewer) => total + viewer[name], 0);
      assert.equal(sum("peerBytes"), sum("uploadedBytes"));
      assert.equal(sum("spent") / PRICE, sum("earned") / (PRICE - FEE));

      for (const [account, { spent, earned, peerBytes }] of Object.entries(totals)) {
        // Each pair rounds its bytes up to a whole token, and an account had at most 4 pairs.
        const excessTokens = spent / PRICE - peerBytes / CHUNK_BYTES;
        assert.ok(excessTokens >= 0 && excessTokens < 4, `${account} paid ${spent} for ${peerBytes} bytes`);
        const { cash, allowance } = await cluster.waitForSettlement(account);
        assert.deepEqual({ account, cash, allowance }, { account, cash: earned, allowance: ALLOWANCE - spent });
      }
      await cluster.run("audit");
    });
  });
}
