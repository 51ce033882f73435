// The player page of a local cluster. The query selects the title and the account: /?title=sample&account=alice.
import Hls from "hls.js";
import { Chunkpay } from "../src/index.js";
import { RateChart } from "./chart.js";
import { Preferences } from "./preferences.js";
import { Probe } from "./probe.js";
import { PurchasePanel } from "./purchases.js";
import { type Observations, showError, showNotice, showStatus } from "./status.js";
import { getElement, setText, setVisible, showBalance, showStatistics } from "./view.js";

/** Polling shows deposits, prices and outages promptly. A production page would rely on events. */
const PROBE_INTERVAL_MS = 3000;
const STATUS_INTERVAL_MS = 250;

interface Catalog {
  publisher_key: string;
  titles: { name: string; entry: string }[];
}

async function fetchJson<Result>(url: string, init?: RequestInit): Promise<Result> {
  const response = await fetch(url, init);
  if (!response.ok) throw new Error(`${url} returned HTTP status ${response.status}: ${await response.text()}`);
  return (await response.json()) as Result;
}

async function startPage(): Promise<void> {
  const catalog = await fetchJson<Catalog>("/player/catalog");
  const query = new URLSearchParams(location.search);
  const account = query.get("account") ?? "alice";
  const title = catalog.titles.find(({ name }) => name === (query.get("title") ?? name));
  getElement("account", HTMLInputElement).value = account;
  getElement("title", HTMLSelectElement).append(
    ...catalog.titles.map(({ name }) => new Option(name, name, false, name === title?.name)),
  );
  if (!title)
    throw new Error(
      `No such title is published. Run: chunkpay publish TITLE_DIR --name ${query.get("title") ?? "sample"}`,
    );
  if (!Hls.isSupported()) throw new Error("This browser has no Media Source Extensions, which hls.js needs.");

  const titleUrl = `/titles/${title.name}/`;
  const preferences = new Preferences(account);
  const chunkpay = new Chunkpay({
    settings: preferences.switches,
    title: title.name,
    titleUrl,
    publisherKey: catalog.publisher_key,
    swarm: {
      account,
      login: async () =>
        (await fetchJson<{ token: string }>("/player/login", { method: "POST", body: JSON.stringify({ account }) }))
          .token,
      // Browsers do not trust a local cluster's certificate, so the origin forwards to its gateways.
      gatewayUrl: "/player",
      formatSocketUrl: (address) => `ws://${location.host}/player/v1/connect?gateway=${encodeURIComponent(address)}`,
    },
  });
  // A longer buffer buys chunks that a seek or an exit wastes.
  const hls = new Hls({ ...chunkpay.hlsConfig, maxBufferLength: 10, maxMaxBufferLength: 10 });
  chunkpay.attach(hls);
  hls.loadSource(titleUrl + title.entry.split("/").map(encodeURIComponent).join("/"));
  hls.attachMedia(getElement("video", HTMLVideoElement));
  // For the browser's console and the tests.
  Object.assign(window, { chunkpay, hls });

  setText("funding-command", `chunkpay deposit ${account} 5000000 --class allowance`);
  bindStatus(chunkpay, hls);
  preferences.bind(chunkpay);
  bindQualityMenu(chunkpay, hls);
}

function bindStatus(chunkpay: Chunkpay, hls: Hls): void {
  const chart = new RateChart(getElement("chart", Element), getElement("chart-maximum", Element));
  const observed: Pick<Observations, "statistics" | "balance"> = { statistics: undefined, balance: undefined };
  const origin = new Probe(() => fetchJson("/player/catalog", { cache: "no-store" }), PROBE_INTERVAL_MS);
  const ledger = new Probe(async () => {
    if (observed.statistics?.connected) purchases.showQuote(await chunkpay.getQuote());
  }, PROBE_INTERVAL_MS);
  const purchases = new PurchasePanel(chunkpay, () => void ledger.run());
  setInterval(() => {
    const [isOriginSilent, isLedgerSilent] = [origin.isSilent, ledger.isSilent];
    const isCurrent = observed.statistics?.connected === true && !isLedgerSilent;
    showStatus({ ...observed, usesPeers: !chunkpay.settings.originOnly, isOriginSilent, isLedgerSilent });
    setVisible("stale", observed.balance !== undefined && !isCurrent);
    purchases.setLedgerAvailable(isCurrent);
  }, STATUS_INTERVAL_MS);
  chunkpay.on("statistics", (statistics) => {
    showStatistics(statistics);
    chart.addSample(statistics);
    const hasJustConnected = statistics.connected && !observed.statistics?.connected;
    observed.statistics = statistics;
    if (hasJustConnected) void ledger.run();
  });
  chunkpay.on("balance", (balance) => showBalance((observed.balance = balance)));
  chunkpay.on("entitlement", () => void ledger.run());
  chunkpay.on("error", showError);
  hls.on(Hls.Events.ERROR, (_, { fatal, type, error }) => {
    if (!fatal) return;
    console.warn(`hls.js: ${error.message}`);
    showNotice("The video could not be loaded. If it does not continue, reload the page.");
    hls.once(Hls.Events.FRAG_BUFFERED, () => showNotice(""));
    // hls.js stops loading once its retries are used up, as in an outage of a minute.
    if (type === Hls.ErrorTypes.NETWORK_ERROR) setTimeout(() => hls.startLoad(), PROBE_INTERVAL_MS);
  });
}

function bindQualityMenu(chunkpay: Chunkpay, hls: Hls): void {
  const menu = getElement("quality", HTMLSelectElement);
  const formatLevel = (index: number) => {
    const level = hls.levels[index];
    return level?.height ? `${level.height}p` : `${Math.round((level?.bitrate ?? 0) / 1000)} kbit/s`;
  };
  const showMenu = () => {
    const options = hls.levels.map((level, index) => {
      const option = new Option(formatLevel(index) + (chunkpay.isPremium(level) ? " premium" : ""), String(index));
      option.disabled = chunkpay.isPremium(level) && !chunkpay.entitlement;
      return option;
    });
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
  chunkpay.on("entitlement", showMenu);
}

startPage().catch((error: unknown) => showNotice(error instanceof Error ? error.message : String(error)));
