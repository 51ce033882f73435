// The settings that a title's session follows once it has been handed over.
import assert from "node:assert/strict";
import { test } from "node:test";
import { importSource } from "./source.js";

const { Succession } = await importSource("succession.ts");

/** Returns a session that records its last settings, and a function that starts an attached title on its connection. */
function createFixture(t) {
  const network = new EventTarget();
  globalThis.document = { baseURI: "https://page.invalid/" };
  Object.defineProperty(globalThis, "navigator", { value: { connection: network }, configurable: true });
  const session = {
    handOver: async () => undefined,
    setSettings: async (settings) => void (session.settings = settings),
    close: () => new Promise((resolve) => (session.finishClosing = resolve)),
  };
  const startTitle = (name, upload) => {
    const swarm = { account: t.name, gatewayUrl: "https://gateway.invalid" };
    const title = { upload };
    const getSettings = () => ({ upload: title.upload && network.type !== "cellular" });
    title.succession = new Succession(name, swarm, undefined, getSettings);
    title.succession.markAttached();
    return title;
  };
  const first = startTitle("first", true);
  first.succession.stopWaiting();
  first.succession.requestHandOver();
  const changeNetwork = (type) => {
    network.type = type;
    network.dispatchEvent(new Event("change"));
  };
  return { session, first, startTitle, changeNetwork };
}

test("the off switch applies during a hand-over", async (t) => {
  const { session, first } = createFixture(t);
  const handingOver = first.succession.handOver(session);
  first.upload = false;
  first.succession.applySettings();
  await handingOver;
  assert.deepEqual(session.settings, { upload: false });
});

test("the settings of a title that is attached during a hand-over apply", async (t) => {
  const { session, first, startTitle } = createFixture(t);
  const handingOver = first.succession.handOver(session);
  startTitle("second", false);
  await handingOver;
  assert.deepEqual(session.settings, { upload: false });
});

test("a metered link applies until the earlier session has closed", async (t) => {
  const { session, first, changeNetwork } = createFixture(t);
  const { closing } = await first.succession.handOver(session);
  changeNetwork("cellular");
  assert.deepEqual(session.settings, { upload: false });
  session.finishClosing();
  await closing;
  changeNetwork("wifi");
  assert.deepEqual(session.settings, { upload: false });
});

test("a change of network does not undo the next title's off switch", async (t) => {
  const { session, first, startTitle, changeNetwork } = createFixture(t);
  await first.succession.handOver(session);
  startTitle("second", false);
  changeNetwork("wifi");
  assert.deepEqual(session.settings, { upload: false });
});
