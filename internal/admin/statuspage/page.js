// @ts-check
// Replaces the content in place, which keeps the scroll position, and marks it when it is old.

const REFRESH_INTERVAL_MS = 1000;
const FETCH_TIMEOUT_MS = 3000;
// One observation of a cluster with paused nodes takes up to 9 s, and is shown during the next.
const MAX_AGE_MS = 20000;

const main = /** @type {HTMLElement} */ (document.querySelector("main"));
const notice = /** @type {HTMLElement} */ (document.getElementById("stale"));

/** @returns {number} The time, on this device's clock, at which the content was observed. */
function readObservationTime() {
  return Date.now() - Number(document.getElementById("content")?.dataset.ageMs);
}

/** @param {ParentNode} content @returns {string} The headline and the problems. */
function readVerdict(content) {
  return [...content.querySelectorAll("h1, #problems strong, .notice")].map((element) => element.textContent).join();
}

let observationTime = readObservationTime();
let isServerReachable = true;

/** @returns {void} */
function showStaleness() {
  const ageMs = Date.now() - observationTime;
  const isStale = !isServerReachable || ageMs > MAX_AGE_MS;
  const cause = isServerReachable ? "No newer check has arrived." : "The command “chunkpay status --page” does not answer.";
  const text = `This page is not current: it shows ${new Date(observationTime).toLocaleTimeString()}. ${cause}`;
  if (notice.textContent !== text) notice.textContent = text;
  notice.hidden = !isStale;
  document.body.classList.toggle("stale", isStale);
  document.title = `${isStale ? "Not current" : main.querySelector("h1")?.textContent} – chunkpay`;
}

/** @returns {Promise<void>} */
async function refreshContent() {
  try {
    const response = await fetch("content", { signal: AbortSignal.timeout(FETCH_TIMEOUT_MS) });
    const content = await response.text();
    isServerReachable = response.ok;
    // A replacement would clear a selection, such as that of a command being copied. Only figures may wait for that.
    const mayWait =
      getSelection()?.isCollapsed === false &&
      Date.now() - observationTime <= MAX_AGE_MS / 2 &&
      readVerdict(new DOMParser().parseFromString(content, "text/html")) === readVerdict(main);
    if (response.ok && !mayWait) {
      main.innerHTML = content;
      observationTime = readObservationTime();
    }
  } catch {
    isServerReachable = false;
  }
  showStaleness();
  setTimeout(refreshContent, REFRESH_INTERVAL_MS);
}

// A hidden tab's timers are throttled, so its content may be old when it is shown.
document.addEventListener("visibilitychange", showStaleness);
showStaleness();
setTimeout(refreshContent, REFRESH_INTERVAL_MS);
