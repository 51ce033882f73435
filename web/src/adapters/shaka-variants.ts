// Keeps the automatic choices of Shaka from premium variants.
import type shaka from "shaka-player";
import type { Ladder } from "../ladder.js";

type Variant = shaka.extern.Variant;

/**
 * Returns the function that takes each new locked ladder. Shaka makes its first choice with a copy of the configuration
 * from before the playlist, so the lock cannot go into `restrictions`.
 */
export function lockVariants(
  player: shaka.Player,
  getLadder: () => Ladder,
): (lockedLadder: Ladder | undefined) => void {
  let locked: Ladder | undefined;
  const ownFactories = new WeakSet();
  // The page may have replaced or reset the configuration since the previous title.
  const wrapFactories = () => {
    const { abrFactory, adaptationSetCriteriaFactory } = player.getConfiguration();
    // The criteria choose one codec and one channel count, among whose variants the manager then adapts.
    const createCriteria = () => {
      const criteria = adaptationSetCriteriaFactory();
      const create = criteria.create.bind(criteria);
      criteria.create = (variants) =>
        create(locked ? removeLocked(variants, locked) : removeSuperseded(variants, getLadder()));
      return criteria;
    };
    // With `allowAudioFallback`, the manager also gets variants that the criteria have not seen.
    const createManager = () => {
      const manager = abrFactory();
      const setVariants = manager.setVariants.bind(manager);
      manager.setVariants = (variants, ...rest) => setVariants(removeLocked(variants, locked), ...rest);
      return manager;
    };
    ownFactories.add(createCriteria).add(createManager);
    if (!ownFactories.has(adaptationSetCriteriaFactory))
      player.configure({ adaptationSetCriteriaFactory: createCriteria });
    if (!ownFactories.has(abrFactory)) player.configure({ abrFactory: createManager });
  };
  wrapFactories();
  player.addEventListener("manifestparsed", () => {
    const ladder = getLadder();
    if (!ladder.hasPremiumCodec) return;
    // Next, Shaka drops all codecs but one from each group of streams with equal sizes and equal values of
    // String(fastSwitching). A number in place of the boolean gives premium streams groups of their own.
    for (const variant of player.getManifest()?.variants ?? []) {
      const { video } = variant;
      if (video && hasPremiumVideo(variant, ladder))
        Object.assign(video, { fastSwitching: Number(video.fastSwitching) });
    }
  });
  return (lockedLadder) => {
    locked = lockedLadder;
    wrapFactories();
    // Any change of the configuration makes Shaka apply the criteria again.
    if (player.getVariantTracks().length > 0) player.configure({});
  };
}

/** HLS declares the bit rate of a variant, and DASH that of each stream. */
function hasPremiumVideo({ bandwidth, video, audio }: Variant, ladder: Ladder): boolean {
  if (ladder.format === "hls") return ladder.isPremium("video", bandwidth, [video?.codecs, audio?.codecs].join());
  return ladder.isPremium("video", video?.bandwidth, video?.codecs);
}

/** It never returns an empty list for one that is not empty. */
function removeLocked(variants: Variant[], ladder: Ladder | undefined): Variant[] {
  if (!ladder) return variants;
  let unlocked = variants.filter((variant) => !hasPremiumVideo(variant, ladder));
  if (unlocked.length === 0) {
    // The bit rate of a stream is its highest in any period, which may be an advert's.
    const [lowest] = [...variants].sort((left, right) => left.bandwidth - right.bandwidth);
    unlocked = variants.filter(({ video }) => video === lowest?.video);
  }
  const withFreeAudio = unlocked.filter(({ audio }) => !ladder.isPremium("audio", audio?.bandwidth, audio?.codecs));
  return withFreeAudio.length > 0 ? withFreeAudio : unlocked;
}

/** Removes the free variants if Shaka would have dropped all for a premium codec, had their streams been in one group. */
function removeSuperseded(variants: Variant[], ladder: Ladder): Variant[] {
  if (!ladder.hasPremiumCodec) return variants;
  const premiumVariants = variants.filter((variant) => hasPremiumVideo(variant, ladder));
  const isSuperseded = ({ bandwidth, video, audio }: Variant) =>
    premiumVariants.some(
      (premium) =>
        premium.bandwidth <= bandwidth &&
        premium.audio === audio &&
        premium.video?.height === video?.height &&
        premium.video?.hdr === video?.hdr &&
        premium.video?.codecs.slice(0, 3) !== video?.codecs.slice(0, 3),
    );
  // Shaka may keep to the codec of the remaining free variants, and would then lack the best of those.
  const isReplaced = variants.every((variant) => premiumVariants.includes(variant) || isSuperseded(variant));
  return isReplaced ? premiumVariants : variants;
}
