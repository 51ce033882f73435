import type shaka from "shaka-player";
import type { Reload } from "../player.js";
import { findContinuation, type TrackIdentity } from "./tracks.js";

type LoadArguments = Parameters<shaka.Player["load"]>;

/** The methods that add a track to the current source. Each takes the track's URI first. */
const TRACK_METHODS = ["addTextTrackAsync", "addThumbnailsTrack", "addChaptersTrack"] as const;
const MEDIA_TYPES: Partial<Record<string, string>> = { HLS: "application/x-mpegurl", DASH: "application/dash+xml" };

const identifyTrack = ({ language, label, roles }: shaka.extern.AudioTrack | shaka.extern.TextTrack): TrackIdentity => [
  language,
  label,
  roles,
];

/** Shaka forgets what the page has passed to it when it unloads a source, so this class records those calls. */
export class ShakaReloader {
  readonly #player: shaka.Player;
  readonly #library: typeof shaka;
  readonly #load: shaka.Player["load"];
  #loadArguments: LoadArguments | undefined;
  /** The latest reload since the page's own call of `load`. */
  #reloading: Promise<unknown> | undefined;
  /** The functions that add each track of the page again, by its URI. */
  #pageTracks = new Map<string, () => Promise<unknown>>();

  constructor(player: shaka.Player, library: typeof shaka) {
    this.#library = library;
    this.#player = player;
    this.#load = player.load.bind(player);
    player.load = (...loadArguments) => {
      [this.#loadArguments, this.#reloading] = [loadArguments, undefined];
      this.#pageTracks = new Map();
      return this.#followReloads(this.#load(...loadArguments));
    };
    for (const name of TRACK_METHODS) {
      const addTrack = player[name].bind(player) as (uri: string, ...rest: unknown[]) => Promise<unknown>;
      const recordTrack = (uri: string, ...rest: unknown[]): Promise<unknown> => {
        this.#pageTracks.set(uri, () => recordTrack(uri, ...rest));
        return addTrack(uri, ...rest);
      };
      Object.assign(player, { [name]: recordTrack });
    }
  }

  prepareReload(): Reload | undefined {
    const player = this.#player;
    const [uri, media] = [player.getAssetUri(), player.getMediaElement()];
    if (!uri || !media || player.getAdManager()?.getCurrentAd()) return undefined;
    const [, initialTime, initialType] = this.#loadArguments ?? [];
    const isLoaded = player.isFullyLoaded();
    const startTime = isLoaded ? media.currentTime : initialTime;
    const mediaType = MEDIA_TYPES[player.getManifestType() ?? ""] ?? initialType;
    const audio = player.getAudioTracks().find(({ active }) => active);
    const text = player.getTextTracks().find(({ active }) => active);
    const pageTracks = this.#pageTracks;

    const restoreTracks = async () => {
      const audioTracks = player.getAudioTracks();
      const current = audioTracks.find(({ active }) => active);
      const audioTrack = findContinuation(audioTracks, current, audio, identifyTrack);
      if (audioTrack) player.selectAudioTrack(audioTrack);
      // The page's own listeners may have added a track again.
      for (const [trackUri, addTrack] of pageTracks) if (!this.#pageTracks.has(trackUri)) await addTrack();
      player.selectTextTrack(findContinuation(player.getTextTracks(), undefined, text, identifyTrack));
    };
    return (signal) => {
      this.#pageTracks = new Map();
      const reloading = (this.#reloading = this.#load(uri, startTime, mediaType));
      reloading.then(
        // A track that fails to load was the page's addition, and playback continues without it.
        () => (isLoaded && !signal.aborted ? restoreTracks().catch(() => undefined) : undefined),
        (error: unknown) => {
          if (isLoaded) this.#reportFailure(error as shaka.util.Error);
        },
      );
    };
  }

  /** Shaka reports a failed load only to its caller, so this emits the event to which the page listens. */
  #reportFailure(error: shaka.util.Error): void {
    const { Error, FakeEvent } = this.#library.util;
    if (error.code !== Error.Code.LOAD_INTERRUPTED)
      this.#player.dispatchEvent(new FakeEvent("error", new Map([["detail", error]])));
  }

  /** A reload interrupts a pending load, whose caller then gets the result of the reload. */
  async #followReloads(loading: Promise<unknown>): Promise<unknown> {
    const loadArguments = this.#loadArguments;
    try {
      return await loading;
    } catch (error) {
      const reloading = this.#reloading;
      if (!reloading || reloading === loading || loadArguments !== this.#loadArguments) throw error;
      return this.#followReloads(reloading);
    }
  }
}
