import type { Statistics } from "../src/index.js";

const BAR_COUNT = 30;
/** A bar spans a typical segment, which a player fetches in one burst. */
const BAR_SECONDS = 2;
const BAR_WIDTH = 0.8;

type Totals = Pick<Statistics, "peerBytes" | "originBytes">;

/** A stacked bar chart of the download rate from peers and from the origin. */
export class RateChart {
  /** The totals at each of the last seconds, oldest first. The first is at the start of a bar. */
  readonly #history: Totals[] = [{ peerBytes: 0, originBytes: 0 }];

  constructor(
    private readonly svg: Element,
    private readonly maximumLabel: Element,
  ) {}

  /** Adds the totals of one more second. */
  addSample(totals: Totals): void {
    const history = this.#history;
    // The totals of the next title start at 0.
    if (history.some(({ originBytes }) => originBytes > totals.originBytes)) history.splice(0, Infinity, totals);
    if (history.push(totals) > BAR_COUNT * BAR_SECONDS + 1) history.splice(0, BAR_SECONDS);
    const bars = [];
    for (let index = 0; index < history.length - 1; index += BAR_SECONDS) {
      const [start, end] = [history[index] ?? totals, history[index + BAR_SECONDS] ?? totals];
      const measureMbit = (name: keyof Totals) => ((end[name] - start[name]) * 8) / 1e6 / BAR_SECONDS;
      bars.push({ peer: measureMbit("peerBytes"), origin: measureMbit("originBytes") });
    }
    const maximum = Math.ceil(Math.max(1, ...bars.map((bar) => bar.peer + bar.origin)));
    const formatBar = (index: number, bottom: number, height: number) =>
      `M${BAR_COUNT - bars.length + index},${maximum - bottom}v${-height}h${BAR_WIDTH}v${height}z`;
    this.svg.setAttribute("viewBox", `0 0 ${BAR_COUNT} ${maximum}`);
    this.#setPath(
      ".peer",
      bars.map((bar, index) => formatBar(index, 0, bar.peer)),
    );
    this.#setPath(
      ".origin",
      bars.map((bar, index) => formatBar(index, bar.peer, bar.origin)),
    );
    this.maximumLabel.textContent = `${maximum} Mbit/s`;
  }

  #setPath(selector: string, bars: string[]): void {
    this.svg.querySelector(selector)?.setAttribute("d", bars.join(""));
  }
}
