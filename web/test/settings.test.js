// How a page reads the gateways' time.
import assert from "node:assert/strict";
import { test } from "node:test";
import { importSource } from "./source.js";

const { convertSwarmOptions } = await importSource("settings.ts");

test("a page reads the time of any gateway that answers", async (t) => {
  const date = "Sat, 09 Jan 2027 12:00:00 GMT";
  globalThis.document = { baseURI: "https://page.invalid/" };
  t.mock.method(globalThis, "fetch", ({ hostname }) => {
    if (hostname === "hung.invalid") return new Promise(() => undefined);
    if (hostname === "dead.invalid") return Promise.reject(new TypeError("connection refused"));
    return Promise.resolve(new Response(null, { headers: { Date: date } }));
  });
  const fetchTime = (...names) =>
    convertSwarmOptions({ gatewayUrl: names.map((name) => `https://${name}.invalid`) }, assert.fail).fetchServerTime();
  assert.equal(await fetchTime("dead", "hung", "working"), Date.parse(date));
  await assert.rejects(fetchTime("dead", "dead"));
});
