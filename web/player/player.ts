// The player page of a local cluster. The query selects the title and the account: /?title=sample&account=alice.
import Hls from "hls.js";
import { Chunkpay, ChunkpayError } from "../src/index.js";
import { RateChart } from "./chart.js";
import { formatCredits, getElement, setText, showBalance, showNotice, showStatistics } from "./view.js";

/** The micro-credits that one press of the bill button spends. */
const BILL_AMOUNT = 100_000;
const BALANCE_INTERVAL_MS = 5000;

const PURCHASE_FAILURES: Partial<Record<string, string>> = {
  insufficient_funds: "Not enough cash. Upload to earn more.",
  bill_limit: "Billing allows no further reduction in this period (see chunkpay bill-amount).",
  timeout: "No answer yet. Press again to complete this purchase; it is charged at most once.",
};

interface Catalog {
  publisher_key: string;
  quality_price_per_hour: number;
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
  const chunkpay = new Chunkpay({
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
  const hls = new Hls(chunkpay.hlsConfig);
  chunkpay.attach(hls);
  hls.loadSource(titleUrl + title.entry.split("/").map(encodeURIComponent).join("/"));
  hls.attachMedia(getElement("video", HTMLVideoElement));
  // For the browser's console and the tests.
  Object.assign(window, { chunkpay, hls });

  setText("funding-command", `chunkpay deposit ${account} 5000000 --class allowance`);
  bindStatus(chunkpay, hls);
  bindSwitches(chunkpay);
  bindQualityMenu(chunkpay, hls);
  bindPurchases(chunkpay, catalog.quality_price_per_hour);
}

function bindStatus(chunkpay: Chunkpay, hls: Hls): void {
  const chart = new RateChart(getElement("chart", Element), getElement("chart-maximum", Element));
  let isConnected = false;
  // Polling shows deposits and refunds promptly. A production page would rely on the balance event alone.
  const refreshBalance = () => void (isConnected && chunkpay.getBalance().catch(() => undefined));
  setInterval(refreshBalance, BALANCE_INTERVAL_MS);
  chunkpay.on("statistics", (statistics) => {
    showStatistics(statistics);
    chart.addSample(statistics);
    const hasJustConnected = statistics.connected && !isConnected;
    isConnected = statistics.connected;
    if (hasJustConnected) refreshBalance();
  });
  chunkpay.on("balance", showBalance);
  chunkpay.on("error", (error) => {
    // The indicator below the video shows the state of the gateway.
    if (error.code !== "gateway_unreachable") showNotice(`${error.message} (${error.code})`);
  });
  hls.on(Hls.Events.ERROR, (_, { fatal, error }) => {
    if (fatal) showNotice(`Playback stopped: ${error.message}`);
  });
}

function bindSwitches(chunkpay: Chunkpay): void {
  const [upload, usePeers] = [getElement("upload", HTMLInputElement), getElement("use-peers", HTMLInputElement)];
  const applySwitches = () => {
    chunkpay.updateSettings({ upload: upload.checked, originOnly: !usePeers.checked });
    if (chunkpay.isMetered) setText("upload-hint", "Paused on this metered connection");
  };
  upload.onchange = usePeers.onchange = applySwitches;
  applySwitches();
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

function bindPurchases(chunkpay: Chunkpay, qualityPrice: number): void {
  const buttons = [getElement("buy-quality", HTMLButtonElement), getElement("pay-bill", HTMLButtonElement)] as const;
  const setButtonsDisabled = (disabled: boolean) => buttons.forEach((button) => (button.disabled = disabled));
  const runPurchase = async (purpose: "quality" | "bill", amount: number) => {
    setButtonsDisabled(true);
    try {
      await chunkpay.redeem();
      const resumed = await chunkpay.resumeSpend();
      const spent = resumed ?? (await chunkpay.spend(purpose, amount));
      if (!spent.entitlement) setText("purchase", `Your bill is ${formatCredits(BILL_AMOUNT, 2)} lower.`);
    } catch (error) {
      setText("purchase", (error instanceof ChunkpayError && PURCHASE_FAILURES[error.code]) || String(error));
    }
    setButtonsDisabled(false);
  };
  setText("quality-price", formatCredits(qualityPrice, 2));
  setText("bill-amount", formatCredits(BILL_AMOUNT, 2));
  buttons[0].onclick = () => runPurchase("quality", qualityPrice);
  buttons[1].onclick = () => runPurchase("bill", BILL_AMOUNT);
  setButtonsDisabled(false);
  chunkpay.on("entitlement", ({ expiresAtMs }) => {
    setText("purchase", `Premium lasts until ${new Date(expiresAtMs).toLocaleTimeString([], { timeStyle: "short" })}.`);
  });
}

startPage().catch((error: unknown) => showNotice(error instanceof Error ? error.message : String(error)));
