// Browsers that Puppeteer cannot drive. Each tab is a process group that shows one URL.
import { spawn } from "node:child_process";
import { once } from "node:events";
import { existsSync, mkdtempSync, rmSync } from "node:fs";
import { machine, tmpdir } from "node:os";
import { join } from "node:path";
import { CHROMIUM_FLAGS, LOOPBACK_FLAGS } from "../browser.js";

const MINI_BROWSER = `/usr/lib/${machine()}-linux-gnu/webkit2gtk-4.1/MiniBrowser`;
const QT_FLAGS = [...CHROMIUM_FLAGS, ...LOOPBACK_FLAGS, "--ignore-certificate-errors", "--disable-gpu"];

function defineEngine(name, requiredPath, command, environment) {
  return {
    /** Why its tests are skipped, or false. With CI=true they are never skipped. */
    skip: process.env.CI !== "true" && !existsSync(requiredPath) && `${name} is not installed`,

    /** Returns the function that closes the tab. */
    openUrl(url) {
      const home = mkdtempSync(join(tmpdir(), "chunkpay-engine-"));
      const env = { ...process.env, HOME: home, XDG_RUNTIME_DIR: home, TMPDIR: home, ...environment };
      const child = spawn(command[0], [...command.slice(1), url], { env, stdio: "ignore", detached: true });
      const exit = once(child, "exit");
      return async () => {
        if (child.exitCode === null) process.kill(-child.pid, "SIGTERM");
        await exit;
        rmSync(home, { recursive: true, force: true, maxRetries: 5 });
      };
    },
  };
}

// Debian's Python packages are visible only to Debian's interpreter.
export const chromium87 = defineEngine(
  "python3-pyqt5.qtwebengine",
  "/usr/lib/python3/dist-packages/PyQt5/QtWebEngineWidgets.abi3.so",
  ["/usr/bin/python3", join(import.meta.dirname, "qt_browser.py")],
  { QT_QPA_PLATFORM: "offscreen", QT_QUICK_BACKEND: "software", QTWEBENGINE_CHROMIUM_FLAGS: QT_FLAGS.join(" ") },
);

export const webkit = defineEngine(
  "WebKitGTK",
  MINI_BROWSER,
  ["xvfb-run", "--auto-servernum", MINI_BROWSER, "--autoplay-policy=allow", "--ignore-tls-errors"],
  { NO_AT_BRIDGE: "1", WEBKIT_DISABLE_COMPOSITING_MODE: "1" },
);
