// The login in the upgrade request. test/fleet counts its round trips.
import assert from "node:assert/strict";
import { readFile } from "node:fs/promises";
import { after, before, describe, test } from "node:test";
import { findSkipReason, launchBrowser } from "./browser.js";
import { CHUNK_BYTES, waitUntil } from "./cluster.js";
import { chromium87 } from "./site/engines.js";
import { GatewayProxy } from "./site/gateway-proxy.js";
import { Site } from "./site/site.js";
import { publishTitle } from "./site/titles.js";
import { importSource } from "./source.js";

const decode = (text) => new Uint8Array(Buffer.from(text, "base64"));
const vector = JSON.parse(await readFile(new URL("../../protocol/loginseal/testdata/vector.json", import.meta.url)));

describe("LoginSealer", () => {
  test("writes the request, and opens the replies, of the vector that crypto/hpke opens", async (t) => {
    const { LoginSealer } = await importSource("login-seal.ts");
    const curve = { name: "ECDH", namedCurve: "P-256" };
    const { crv, kty, x, y } = vector.ephemeral_key;
    const keyPair = {
      privateKey: await crypto.subtle.importKey("jwk", vector.ephemeral_key, curve, false, ["deriveBits"]),
      publicKey: await crypto.subtle.importKey("jwk", { crv, kty, x, y }, curve, true, []),
    };
    t.mock.method(crypto.subtle, "generateKey", async () => keyPair, { times: 1 });
    const sealer = new LoginSealer(decode(vector.gateway_key));
    const login = await sealer.sealLogin(decode(vector.frame));
    assert.deepEqual(login.request, decode(vector.request));
    for (const { frame, ciphertext } of vector.replies) {
      const opened = await login.openReply(decode(vector.nonce), decode(ciphertext));
      assert.deepEqual(opened, { frame: decode(frame), proof: decode(vector.proof) });
    }
    await assert.rejects(login.openReply(decode(vector.nonce), decode(vector.replies[0].ciphertext)));
    // A second login in one context would repeat its key and nonce.
    assert.notDeepEqual((await sealer.sealLogin(decode(vector.frame))).request, login.request);
  });

  test("a gatewayKey of another form is a TypeError, and white space is ignored", async () => {
    const { decodeGatewayKey } = await importSource("settings.ts");
    assert.deepEqual(decodeGatewayKey({ gatewayKey: `${vector.gateway_key}\n` }), decode(vector.gateway_key));
    assert.equal(decodeGatewayKey({}), undefined);
    assert.throws(() => decodeGatewayKey({ gatewayKey: vector.seed }), TypeError);
  });
});

describe("a page with gatewayKey", { skip: findSkipReason("chrome") }, () => {
  let site, chrome, gatewayKey;

  before(async () => {
    site = await Site.start();
    chrome = await launchBrowser("chrome", { acceptInsecureCerts: true });
    gatewayKey = (await site.cluster.run("gateway-key")).gateway_key;
    await publishTitle(site.cluster, "title");
    const config = { title: "title", bufferSeconds: 100, options: { settings: { upload: true } } };
    const uploader = await (await site.createViewer(config)).open(chrome);
    await uploader.waitUntil("it has buffered", (state) => state.bufferedEnd > 70 && state.statistics?.connected);
  });
  after(async () => {
    await site?.stop();
    await chrome?.close();
  });

  const countLogins = (outcome) => site.cluster.readGatewayMetric(`sealed_logins_total{outcome="${outcome}"}`);

  /** Opens pages that must each buy a chunk, until `check` holds. A page on a stalled machine may not seal its login. */
  function buyUntil(browser, swarm, check) {
    const buy = async () => {
      const viewer = await site.createViewer({ title: "title", bufferSeconds: 30, isFunded: true });
      Object.assign(viewer.config.options.swarm, swarm);
      await (await viewer.open(browser)).waitForStatistic("peerBytes", CHUNK_BYTES);
      await viewer.close();
      assert.deepEqual([viewer.state.fatalErrors, viewer.state.errors], [[], []]);
      return check();
    };
    return waitUntil("a login has had the expected outcome", buy, 240_000);
  }

  async function buyWithOutcome(browser, swarm, outcome) {
    const previousCount = (await countLogins(outcome)) ?? 0;
    await buyUntil(browser, swarm, async () => (await countLogins(outcome)) > previousCount);
  }

  test("seals its login in Firefox", { skip: findSkipReason("firefox") }, async (t) => {
    const firefox = await launchBrowser("firefox", { acceptInsecureCerts: true });
    t.after(() => firefox.close());
    await buyWithOutcome(firefox, { gatewayKey }, "accepted");
  });

  test("seals its login in Chromium 87", { skip: chromium87.skip }, () =>
    buyWithOutcome(chromium87, { gatewayKey }, "accepted"),
  );

  test("logs in after the upgrade if the gateway does not know the key", () =>
    buyWithOutcome(chrome, { gatewayKey: vector.gateway_key }, "unknown_key"));

  test("logs in after the upgrade if a proxy drops the header", async (t) => {
    const proxy = await GatewayProxy.start(site.cluster);
    t.after(() => proxy.stop());
    proxy.droppedHeaders = ["sec-websocket-protocol"];
    const swarm = { gatewayKey, gatewayUrl: proxy.url, socketUrl: `${proxy.url.replace("https", "wss")}/v1/connect` };
    await buyUntil(chrome, swarm, () => proxy.subprotocolCount > 0);
  });
});
