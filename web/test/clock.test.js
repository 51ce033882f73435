import assert from "node:assert/strict";
import { test } from "node:test";
import { importSource } from "./source.js";

const { EntitlementHolder } = await importSource("entitlement.ts");

const HOUR_MS = 3_600_000;

/** Returns the holder of an entitlement that ends in `remainingMs`, on a device whose clock is 2 hours slow. */
function createHolder(t, remainingMs) {
  const { now } = Date;
  const clock = { errorMs: -2 * HOUR_MS };
  t.mock.method(Date, "now", () => now() + clock.errorMs);
  const [holder, expiresAtMs] = [new EntitlementHolder({}), now() + remainingMs];
  holder.setEntitlement({ token: "token", expiresAtMs });
  return { holder, clock, expiresAtMs };
}

for (const hasTick of [true, false]) {
  test(`a quote restores the entitlement after the device's clock is set, ${hasTick ? "after" : "before"} a tick`, (t) => {
    const { holder, clock, expiresAtMs } = createHolder(t, HOUR_MS);
    holder.setClockOffset(2 * HOUR_MS);
    assert.equal(holder.takeDueCheck(), false);
    clock.errorMs = 0;
    if (hasTick) assert.equal(holder.takeDueCheck(), true);
    holder.recordReply(expiresAtMs, true);
    assert.ok(holder.remainingMs > 60_000);
  });
}

test("a step of the clock ends an entitlement only once the ledger says so", (t) => {
  const { holder, clock, expiresAtMs } = createHolder(t, HOUR_MS);
  holder.setClockOffset(2 * HOUR_MS);
  clock.errorMs = 0;
  assert.ok(holder.remainingMs > 60_000 && holder.remainingMs <= 90_000);
  assert.equal(holder.takeDueCheck(), true);
  // The device may instead have been suspended beyond the end.
  holder.recordReply(expiresAtMs, false);
  assert.equal(holder.current, undefined);
});

test("a step of the clock does not restore an entitlement that had ended", (t) => {
  const { holder, clock } = createHolder(t, -1000);
  holder.setClockOffset(2 * HOUR_MS);
  clock.errorMs = 0;
  assert.equal(holder.current, undefined);
});

test("a gateway's time shortens an entitlement on a slow clock, and an early one does not extend it", (t) => {
  const { holder, expiresAtMs } = createHolder(t, 60_000);
  for (const timeMs of [expiresAtMs - 60_000, expiresAtMs - HOUR_MS, NaN]) {
    holder.recordServerTime(timeMs);
    assert.ok(holder.remainingMs > 0 && holder.remainingMs <= 60_000);
  }
});

for (const isEntitled of [true, false]) {
  test(`a gateway's time after the end leaves the entitlement to a quote that ${isEntitled ? "has" : "lacks"} it`, (t) => {
    const { holder, expiresAtMs } = createHolder(t, HOUR_MS);
    holder.recordServerTime(expiresAtMs + HOUR_MS);
    assert.deepEqual([holder.current !== undefined, holder.takeDueCheck()], [true, true]);
    holder.recordReply(expiresAtMs, isEntitled);
    assert.equal(holder.current !== undefined, isEntitled);
  });
}
