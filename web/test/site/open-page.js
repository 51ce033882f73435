// Shows a URL in a browser with default network settings, until standard input ends. Puppeteer reaches a browser only
// from that browser's network namespace, so nat-network.js runs this program there.
// Usage: node open-page.js chrome|firefox URL
import { text } from "node:stream/consumers";
import { CHROMIUM_FLAGS, launchBrowser } from "../browser.js";

const [name, url] = process.argv.slice(2);
const { origin, hostname } = new URL(url);
const options = {
  chrome: { args: [...CHROMIUM_FLAGS, `--unsafely-treat-insecure-origin-as-secure=${origin}`] },
  firefox: { extraPrefsFirefox: { "dom.securecontext.allowlist": hostname, "media.autoplay.default": 0 } },
};
const browser = await launchBrowser(name, { acceptInsecureCerts: true, timeout: 120_000, ...options[name] });
try {
  await (await browser.newPage()).goto(url, { timeout: 120_000 });
  await text(process.stdin);
} finally {
  await browser.close();
}
