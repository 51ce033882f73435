// How the titles of a page follow each other on a connection. A title that ends while the next one waits hands its pairs
// over to it, and keeps serving the viewers that have yet to follow (journal/decisions/pairs-across-titles.md).
import { formatKey } from "./connection.js";
import type { CoreSession, CoreSettings, CoreStatus } from "./core.js";
import { getNetworkInformation } from "./settings.js";
import type { SwarmOptions } from "./types.js";

/** The titles that have been created, and have neither a session nor been closed. */
const waitingTitles = new Set<Succession>();
/**
 * The session that each connection has last handed over, by the connection's key, while it still uploads.
 * `owner` is the title whose settings it was last given.
 */
const earlierSessions = new Map<string, { session: CoreSession; owner: Succession }>();

/** One title's relation to the titles before and after it. */
export class Succession {
  readonly #key: string;
  #isAttached = false;
  #isHandOverRequested = false;
  #preparedTitle = "";

  constructor(
    private readonly title: string,
    swarm: SwarmOptions,
    private readonly nextTitle: string | undefined,
    private readonly getSettings: () => CoreSettings,
  ) {
    this.#key = formatKey(swarm);
    waitingTitles.add(this);
  }

  /** The title has a player, so its settings are now the viewer's. */
  markAttached(): void {
    this.#isAttached = true;
    this.applySettings();
  }

  /** The title has its session, or has closed. */
  stopWaiting(): void {
    waitingTitles.delete(this);
  }

  requestHandOver(): void {
    this.#isHandOverRequested = true;
  }

  /** Passes the title's settings to the earlier session, which follows those of the next session once that has started. */
  applySettings(): void {
    const earlier = earlierSessions.get(this.#key);
    if (!this.#isAttached || !earlier) return;
    earlier.owner = this;
    earlier.session.setSettings(this.getSettings()).catch(() => undefined);
  }

  /** Has `session` fetch the ticket of the title that is likely to follow. */
  async prepareNextTitle(session: CoreSession): Promise<void> {
    const title = this.#listSuccessors().pop()?.title ?? this.nextTitle ?? "";
    if (title === this.#preparedTitle) return;
    this.#preparedTitle = title;
    await session.prepareTitle(title);
  }

  /** Hands `session` over if another title follows, and then returns the promise of its final status. */
  async handOver(session: CoreSession): Promise<{ closing: Promise<CoreStatus> } | undefined> {
    if (!this.#findSuccessor() && !this.#isHandOverRequested) return undefined;
    await session.handOver();
    // The settings, the link and the successor may all have changed since the title was closed.
    const earlier = { session, owner: this.#findSuccessor() ?? this };
    earlierSessions.set(this.#key, earlier);
    earlier.owner.applySettings();
    // A closed title has no listener, and the link may become metered before another title has one.
    const network = getNetworkInformation();
    const handleNetworkChange = () => earlierSessions.get(this.#key)?.owner.applySettings();
    network?.addEventListener("change", handleNetworkChange);
    const closing = session.close().finally(() => {
      network?.removeEventListener("change", handleNetworkChange);
      if (earlierSessions.get(this.#key) === earlier) earlierSessions.delete(this.#key);
    });
    return { closing };
  }

  #findSuccessor(): Succession | undefined {
    return this.#listSuccessors().find((other) => other.#isAttached);
  }

  #listSuccessors(): Succession[] {
    return [...waitingTitles].filter((other) => other.#key === this.#key && other.title !== this.title);
  }
}
