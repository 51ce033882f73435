// The player page of a local cluster. The query selects the title and the account: /?title=sample&account=alice.
import Hls from "hls.js";
import { Chunkpay, type Settings, type SwarmOptions } from "../src/index.js";
import { RateChart } from "./chart.js";
import { Playback } from "./playback.js";
import { Preferences } from "./preferences.js";
import { Probe } from "./probe.js";
import { PurchasePanel } from "./purchases.js";
import { describeStatus, type Observations, showBriefNotice, showError, showNotice, showStatus } from "./status.js";
import { getElement, quoteArgument, setText, setVisible, showBalance, showStatistics } from "./view.js";

/** Polling shows deposits, prices and outages promptly. A production page would rely on events. */
const PROBE_INTERVAL_MS = 3000;
const STATUS_INTERVAL_MS = 250;

type EventObservations = Omit<Observations, "usesPeers" | "isOriginSilent" | "isLedgerSilent">;

interface Title {
  name: string;
  entry: string;
}

interface Catalog {
  publisher_key: string;
  gateway_key: string;
  titles: Title[];
}

/** A response with status 4xx, as opposed to an outage. */
class RefusalError extends Error {}

async function fetchJson<Result>(url: string, init?: RequestInit): Promise<Result> {
  const response = await fetch(url, init);
  const ErrorClass = response.status < 500 ? RefusalError : Error;
  if (!response.ok) throw new ErrorClass(`${url} returned HTTP status ${response.status}: ${await response.text()}`);
  return (await response.json()) as Result;
}

async function startPage(): Promise<void> {
  const catalog = await fetchJson<Catalog>("/player/catalog");
  const query = new URLSearchParams(location.search);
  const account = query.get("account") ?? "";
  const title = catalog.titles.find(({ name }) => name === (query.get("title") ?? name));
  getElement("account", HTMLInputElement).value = account;
  getElement("title", HTMLSelectElement).append(
    ...catalog.titles.map(({ name }) => new Option(name, name, false, name === title?.name)),
  );
  if (!title) {
    const name = quoteArgument(query.get("title") ?? "sample");
    throw new Error(`No such title is published. Run: chunkpay publish TITLE_DIR --name ${name}`);
  }
  if (!account) {
    getElement("account", HTMLInputElement).focus();
    throw new Error("Enter an account, such as alice, and press Open.");
  }
  if (!Hls.isSupported()) throw new Error("This browser has no Media Source Extensions, which hls.js needs.");

  const observed: EventObservations = {
    statistics: undefined,
    balance: undefined,
    isFrozen: undefined,
    isLoginRefused: false,
    isStopped: false,
    phase: "playing",
    errorCodes: new Set(),
  };
  const fetchLoginToken = async () => {
    try {
      return (
        await fetchJson<{ token: string }>("/player/login", { method: "POST", body: JSON.stringify({ account }) })
      ).token;
    } catch (error) {
      observed.isLoginRefused = error instanceof RefusalError;
      throw error;
    }
  };
  const preferences = new Preferences(account);
  const swarm: SwarmOptions = {
    account,
    login: fetchLoginToken,
    // Browsers do not trust a local cluster's certificate, so the origin forwards to its gateways.
    gatewayUrl: "/player",
    gatewayKey: catalog.gateway_key,
    formatSocketUrl: () => `ws://${location.host}/player/v1/connect`,
  };
  // The titles after the chosen one stand for its next episodes.
  const nextTitles = catalog.titles.slice(catalog.titles.indexOf(title) + 1);
  const createChunkpay = ({ name }: Title, settings: Partial<Settings>) =>
    new Chunkpay({
      settings,
      title: name,
      titleUrl: `/titles/${name}/`,
      nextTitle: nextTitles[0]?.name,
      publisherKey: catalog.publisher_key,
      swarm,
    });
  const playback = new Playback(createChunkpay(title, preferences.switches));
  // A longer buffer buys chunks that a seek or an exit wastes.
  const hls = new Hls({ ...playback.chunkpay.hlsConfig, maxBufferLength: 10, maxMaxBufferLength: 10 });
  const [video, nextButton] = [getElement("video", HTMLVideoElement), getElement("next", HTMLButtonElement)];
  const loadTitle = ({ name, entry }: Title) => {
    playback.chunkpay.attach(hls);
    hls.loadSource(`/titles/${name}/${entry.split("/").map(encodeURIComponent).join("/")}`);
    getElement("title", HTMLSelectElement).value = name;
    setVisible("next", nextTitles.length > 0);
    // For the browser's console and the tests.
    Object.assign(window, { chunkpay: playback.chunkpay, hls });
  };
  loadTitle(title);
  hls.attachMedia(video);
  nextButton.onclick = () => {
    const next = nextTitles.shift();
    if (!next) return;
    playback.setChunkpay(createChunkpay(next, playback.chunkpay.settings));
    loadTitle(next);
    video.play().catch(() => undefined);
    query.set("title", next.name);
    history.replaceState(null, "", `?${query.toString()}`);
  };

  setText("funding-command", formatFundingCommand(account));
  bindStatus(playback, hls, observed);
  preferences.bind(playback);
  bindQualityMenu(playback, hls);
  bindStopButton(playback, hls, observed);
}

function formatFundingCommand(account: string): string {
  // Without the separator, the command would take an account that begins with a hyphen for a flag.
  const separator = account.startsWith("-") ? "-- " : "";
  return `chunkpay deposit --class allowance ${separator}${quoteArgument(account)} 5000000`;
}

function bindStopButton(playback: Playback, hls: Hls, observed: EventObservations): void {
  const button = getElement("stop", HTMLButtonElement);
  button.onclick = async () => {
    button.disabled = true;
    setVisible("next", false);
    getElement("quality", HTMLSelectElement).disabled = true;
    hls.stopLoad();
    hls.detachMedia();
    observed.phase = "lingering";
    await playback.chunkpay.linger();
    hls.destroy();
    observed.phase = "closed";
  };
}

function bindStatus(playback: Playback, hls: Hls, observed: EventObservations): void {
  const chart = new RateChart(getElement("chart", Element), getElement("chart-maximum", Element));
  const origin = new Probe(() => fetchJson("/player/catalog", { cache: "no-store" }), PROBE_INTERVAL_MS);
  const ledger = new Probe(async () => {
    // After the loss of a gateway, this read also makes the client reconnect at once.
    if (!observed.statistics) return;
    const { peersEnabled } = observed.statistics;
    const quote = await playback.chunkpay.getQuote();
    if (peersEnabled === observed.statistics.peersEnabled) observed.isFrozen = quote.frozen;
    purchases.showQuote(quote);
  }, PROBE_INTERVAL_MS);
  const purchases = new PurchasePanel(playback, () => void ledger.run());
  setInterval(() => {
    const [isOriginSilent, isLedgerSilent] = [origin.isSilent, ledger.isSilent];
    const isCurrent = observed.statistics?.connected === true && !isLedgerSilent;
    showStatus(
      describeStatus({
        ...observed,
        usesPeers: !playback.chunkpay.settings.originOnly,
        isOriginSilent,
        isLedgerSilent,
      }),
    );
    setVisible("stale", observed.balance !== undefined && !isCurrent);
    purchases.setLedgerAvailable(isCurrent);
  }, STATUS_INTERVAL_MS);
  playback.on("statistics", (statistics) => {
    showStatistics(statistics);
    chart.addSample(statistics);
    const hasJustConnected = statistics.connected && !observed.statistics?.connected;
    const hasSwitched = statistics.peersEnabled !== observed.statistics?.peersEnabled;
    if (hasSwitched) observed.isFrozen = undefined;
    observed.statistics = statistics;
    if (statistics.connected) observed.isLoginRefused = false;
    if (hasJustConnected || hasSwitched) void ledger.run();
  });
  playback.on("balance", (balance) => showBalance((observed.balance = balance)));
  playback.on("entitlement", () => void ledger.run());
  playback.on("error", (error) => {
    observed.errorCodes.add(error.code);
    observed.isLoginRefused ||= ["unauthenticated", "login_expired"].includes(error.code);
    showError(error);
  });
  hls.on(Hls.Events.ERROR, (_, { fatal, type, error }) => {
    if (!fatal) return;
    console.warn(`hls.js: ${error.message}`);
    showNotice("The video could not be loaded. If it does not continue, reload the page.");
    observed.isStopped = true;
    hls.once(Hls.Events.FRAG_BUFFERED, () => {
      observed.isStopped = false;
      showNotice("");
    });
    // hls.js stops loading once its retries are used up, as in an outage of a minute.
    if (type === Hls.ErrorTypes.NETWORK_ERROR) setTimeout(() => hls.startLoad(), PROBE_INTERVAL_MS);
  });
}

function bindQualityMenu(playback: Playback, hls: Hls): void {
  const menu = getElement("quality", HTMLSelectElement);
  const formatQuality = (height: number | undefined, bitsPerSecond = 0) =>
    height ? `${height}p` : `${Math.round(bitsPerSecond / 1000)} kbit/s`;
  const formatLevel = (index: number) => formatQuality(hls.levels[index]?.height, hls.levels[index]?.bitrate);
  const showMenu = () => {
    const options = hls.levels.map(
      (level, index) =>
        new Option(formatLevel(index) + (playback.chunkpay.isPremium(level) ? " premium" : ""), String(index)),
    );
    for (const { type, height, bitsPerSecond } of playback.chunkpay.lockedRenditions) {
      const option = new Option(`${formatQuality(height, bitsPerSecond)} premium`, String(options.length));
      option.disabled = true;
      if (type === "video") options.push(option);
    }
    const isAutomatic = hls.autoLevelEnabled && hls.currentLevel >= 0;
    menu.replaceChildren(
      new Option(isAutomatic ? `Auto (${formatLevel(hls.currentLevel)})` : "Auto", "-1"),
      ...options,
    );
    menu.value = String(hls.manualLevel);
  };
  menu.onchange = () => (hls.nextLevel = Number(menu.value));
  hls.on(Hls.Events.MANIFEST_PARSED, showMenu);
  hls.on(Hls.Events.LEVEL_SWITCHED, showMenu);
  let wasEntitled = false;
  const handleExpiry = () => {
    const hasExpired = wasEntitled && !playback.chunkpay.entitlement;
    wasEntitled = playback.chunkpay.entitlement !== undefined;
    if (hasExpired) showBriefNotice("Your premium time has ended, so the video continues in standard quality.");
  };
  setInterval(handleExpiry, STATUS_INTERVAL_MS);
}

startPage().catch((error: unknown) => {
  showNotice(error instanceof Error ? error.message : String(error));
  showStatus({ label: "Not playing", explanation: "", isHealthy: false });
});
