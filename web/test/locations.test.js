import assert from "node:assert/strict";
import { test } from "node:test";
import { importSource } from "./source.js";

const { TitleLocations } = await importSource("locations.ts");

for (const [format, text] of Object.entries({
  HLS: '#EXT-X-CONTENT-STEERING:SERVER-URI="https://steering.invalid/s"\nhttps://adverts.invalid/t/0.ts',
  DASH: "<ContentSteering>https://steering.invalid/s</ContentSteering><BaseURL>https://adverts.invalid/t/</BaseURL>",
})) {
  test(`a clone on the host of the ${format} steering server belongs to the title, and an advert does not`, () => {
    const locations = new TitleLocations(new URL("https://cdn.invalid/t/"), [], undefined);
    locations.addNamedHosts(text);
    assert.deepEqual(locations.listPaths(new URL("https://steering.invalid/t/0.ts")), ["0.ts"]);
    assert.deepEqual(locations.listPaths(new URL("https://adverts.invalid/t/0.ts")), []);
  });
}
