import assert from "node:assert/strict";
import { test } from "node:test";
import { importSource } from "./source.js";

const { Timeline } = await importSource("timeline.ts");

/** Returns the slack of a segment that follows a buffer of 8 s, in a player whose position stands still. */
function requestSegment(playbackRate) {
  const timeline = new Timeline();
  timeline.media = { currentTime: 0, playbackRate, buffered: { length: 1, start: () => 0, end: () => 8 } };
  return timeline.recordRequest({ track: { kind: "video" }, startSeconds: 8 }, 8);
}

test("a segment is due at once while Shaka buffers", () => assert.equal(requestSegment(0)(), 0));

test("a segment becomes due although the position stands still", (t) => {
  let nowMs = 0;
  t.mock.method(performance, "now", () => nowMs);
  const getSlackSeconds = requestSegment(1);
  assert.equal(getSlackSeconds(), 8);
  nowMs = 7000;
  assert.equal(getSlackSeconds(), 1);
});

test("the played track is the last one that was requested for the position", () => {
  const timeline = new Timeline();
  timeline.media = { currentTime: 0, buffered: { length: 0 } };
  const [low, high, audio] = [{ kind: "video" }, { kind: "video" }, { kind: "audio" }];
  const request = (track, startSeconds) => timeline.recordRequest({ track, startSeconds }, startSeconds);
  const findTrack = (currentTime) => Object.assign(timeline.media, { currentTime }) && timeline.playedTrack;
  request(audio, 0);
  request(low, 0);
  request(high, 4);
  request(low, 4); // The player has abandoned the request before.
  request(high, 8);
  request(audio, 8);
  for (const [seconds, track] of [
    [0, low],
    [7, low],
    [8, high],
    [100, high],
  ])
    assert.equal(findTrack(seconds), track);
  request(high, 2); // A seek has emptied the buffer.
  assert.equal(findTrack(5), high);
});
