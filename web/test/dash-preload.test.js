// The track of a period that dash.js has preloaded, while the active period has no premium.
import assert from "node:assert/strict";
import { test } from "node:test";
import { importSource } from "./source.js";

const { followLimit } = await importSource("adapters/dash-tracks.ts");
const { Ladder } = await importSource("ladder.ts");

const BITRATES = { free: 300_000, premium: 900_000 };
const POSITION_SECONDS = 30;
const PERIODS = { intro: ["free"], main: ["free", "premium"] };
const LADDER = new Ladder(
  "dash",
  Object.entries(BITRATES).map(([id, bitsPerSecond]) => ({
    type: "video",
    bitsPerSecond,
    codecs: "",
    isPremium: id === "premium",
  })),
);

/** Returns a stub of dash.js that plays the period "intro" and has preloaded "main". */
function createPreloadedPlayer(isEntitled) {
  const listeners = new EventTarget();
  const currentTracks = {};
  const activePeriodId = "intro";
  const seekTargets = [];
  const getTracksFor = (type, periodId) =>
    (type === "video" ? PERIODS[periodId] : []).map((id) => ({
      id,
      type,
      streamInfo: { id: periodId },
      bitrateList: [{ bandwidth: BITRATES[id] }],
    }));
  const controller = {
    getTracksFor,
    getCurrentTrackFor: (type, periodId) => (type === "video" && currentTracks[periodId]) || null,
    setTrack: (track) => (currentTracks[track.streamInfo.id] = track),
    setInitialMediaSettingsForType: (type, { id }) => (currentTracks[id] = getTracksFor(type, id).at(-1)),
  };
  const player = {
    on: (name, listener) => listeners.addEventListener(name, listener),
    extend: (name, extension) =>
      name === "MediaController" && Object.assign(controller, extension.call({ parent: controller })),
    time: () => POSITION_SECONDS,
    seek(seconds) {
      // dash.js ignores a seek to the current position, and preloads the next period again after any other.
      if (seconds === POSITION_SECONDS) return;
      seekTargets.push(seconds);
      listeners.dispatchEvent(new Event("playbackSeeking"));
      controller.setInitialMediaSettingsForType("video", { id: "main" });
    },
    getSettings: () => ({}),
    getTracksFor: (type) => getTracksFor(type, activePeriodId),
    getCurrentTrackFor: (type) => controller.getCurrentTrackFor(type, activePeriodId),
    setCurrentTrack: (track, noSettingsSave) => controller.setTrack(track, { noSettingsSave }),
  };
  const applyLock = followLimit(
    player,
    () => true,
    () => isEntitled,
  );
  const setEntitled = (value) => {
    isEntitled = value;
    applyLock(isEntitled ? undefined : LADDER);
  };
  setEntitled(isEntitled);
  for (const id of Object.keys(PERIODS)) controller.setInitialMediaSettingsForType("video", { id });
  return { setEntitled, seekTargets, getMainTrackId: () => currentTracks.main.id };
}

for (const [wasEntitled, initialId, expectedId] of [
  [true, "premium", "free"],
  [false, "free", "premium"],
]) {
  test(`a preloaded period moves to ${expectedId} when the entitlement ${wasEntitled ? "ends" : "begins"}`, () => {
    const player = createPreloadedPlayer(wasEntitled);
    player.setEntitled(wasEntitled);
    assert.equal(player.getMainTrackId(), initialId);
    assert.deepEqual(player.seekTargets, []);
    player.setEntitled(!wasEntitled);
    assert.equal(player.getMainTrackId(), expectedId);
    assert.deepEqual(player.seekTargets, [POSITION_SECONDS + 0.001]);
  });
}
