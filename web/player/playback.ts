// The title that the page plays. Each title has its own Chunkpay, and the page's controls follow the current one.
import type { Chunkpay, Events } from "../src/index.js";

export class Playback {
  readonly #subscriptions: ((chunkpay: Chunkpay) => () => void)[] = [];
  #unsubscribers: (() => void)[] = [];

  constructor(public chunkpay: Chunkpay) {}

  /** Adds a listener to the current title, and to each later one while it is current. */
  on<Type extends keyof Events>(type: Type, listener: (detail: Events[Type]) => void): void {
    const subscribe = (chunkpay: Chunkpay) => chunkpay.on(type, listener);
    this.#subscriptions.push(subscribe);
    this.#unsubscribers.push(subscribe(this.chunkpay));
  }

  setChunkpay(chunkpay: Chunkpay): void {
    for (const unsubscribe of this.#unsubscribers) unsubscribe();
    this.chunkpay = chunkpay;
    this.#unsubscribers = this.#subscriptions.map((subscribe) => subscribe(chunkpay));
  }
}
