import { addListener, createAbortController } from "../compat.js";
import type { Player, Reload } from "../player.js";

/** Makes a player load its source again, and keeps the state of its media element. */
export class Reloader {
  /** Set from the start of a reload until its first frame. Another reload in that time restores the same state. */
  #pending: Reload | undefined;
  /** Aborts the listeners of the latest reload. */
  #controller: AbortController | undefined;

  /** Whether the position of the media element is meaningless, because a reload has reset it. */
  get isReloading(): boolean {
    return this.#pending !== undefined;
  }

  /** Returns the function that starts a reload, or undefined if `player` cannot reload now. */
  prepareReload(player: Player): (() => void) | undefined {
    const media = player.getMedia();
    // A title that has ended would end again.
    if (!media || media.ended) return undefined;
    const reload = this.#pending ?? captureState(player, media);
    if (!reload) return undefined;
    return () => {
      this.#controller?.abort();
      const controller = (this.#controller = createAbortController());
      this.#pending = reload;
      addListener(media, "loadeddata", () => (this.#pending = undefined), controller.signal);
      reload(controller.signal);
    };
  }

  close(): void {
    this.#controller?.abort();
  }
}

function captureState(player: Player, media: HTMLMediaElement): Reload | undefined {
  const reloadPlayer = player.prepareReload?.();
  if (!reloadPlayer) return undefined;
  const { paused: wasPaused, playbackRate } = media;
  // Before the first frames, an element with `autoplay` is paused although it is about to play.
  const mustPause = wasPaused && (media.played.length > 0 || media.readyState === media.HAVE_ENOUGH_DATA);
  return (signal) => {
    const restoreOnce = (type: string, restore: () => void) => {
      const listener = () => {
        media.removeEventListener(type, listener);
        restore();
      };
      addListener(media, type, listener, signal);
    };
    // A pause or another load rejects the promise.
    if (!wasPaused) restoreOnce("loadstart", () => void media.play().catch(() => undefined));
    restoreOnce("loadedmetadata", () => {
      if (mustPause) media.pause();
      // Shaka sets the rate to 0 while it buffers.
      if (playbackRate > 0) media.playbackRate = playbackRate;
    });
    reloadPlayer(signal);
  };
}
