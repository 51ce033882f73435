// Before version 5.3, dash.js reads the index of every Representation of a track once, at its start. The index of a
// premium file needs the entitlement, and dash.js would stop if it later selected a Representation without one.
import type { MediaPlayerClass, Representation } from "dashjs";
import type { Ladder } from "../ladder.js";
import { isLockedRepresentation } from "./dash-tracks.js";

type IndexedRepresentation = Representation & {
  /** False if the segments are in an index, even after that has been read. */
  hasSegments(): boolean;
};

interface RepresentationController {
  updateData(available: IndexedRepresentation[], isFragmented: boolean, selectedId: string): Promise<void>;
  getCurrentRepresentation(): Representation;
  reset(): void;
}

/**
 * Withholds the locked Representations that have an index. The result takes each new locked ladder, and calls
 * `applyLock` at once or, if an entitlement has ended the lock, once their indexes have been read.
 */
export function deferIndexes(
  player: MediaPlayerClass,
  isEntitled: () => boolean,
): (lockedLadder: Ladder | undefined, applyLock: () => void) => void {
  let locked: Ladder | undefined;
  let pendingUnlock: (() => void) | undefined;
  /** For each controller that lacks a Representation, the function that adds it. */
  const reloads = new Map<RepresentationController, () => Promise<void>>();
  const removeReload = (controller: RepresentationController) => {
    reloads.delete(controller);
    if (reloads.size > 0) return;
    const unlock = pendingUnlock;
    pendingUnlock = undefined;
    unlock?.();
  };

  player.extend(
    "RepresentationController",
    function (this: { parent: RepresentationController }): Partial<RepresentationController> {
      if (!/^5\.[012]\./.test(player.getVersion())) return {};
      const parent = { ...this.parent };
      return {
        updateData(available, isFragmented, selectedId) {
          const withheld = available.filter(
            (one) => one.id !== selectedId && !one.hasSegments() && isLockedRepresentation(one, locked),
          );
          const kept = available.filter((one) => !withheld.includes(one));
          const updating = parent.updateData(kept, isFragmented, selectedId);
          const reload = async () => {
            await updating;
            if (reloads.get(parent) !== reload) return;
            await parent.updateData(available, isFragmented, parent.getCurrentRepresentation().id);
            const isRead = withheld.every(({ segments }) => (segments as unknown[] | null)?.length);
            if (isRead && reloads.get(parent) === reload) removeReload(parent);
          };
          if (withheld.length > 0) reloads.set(parent, reload);
          else removeReload(parent);
          return updating;
        },
        reset() {
          parent.reset();
          removeReload(parent);
        },
      };
    },
    true,
  );

  return (lockedLadder, applyLock) => {
    locked = lockedLadder;
    pendingUnlock = !locked && reloads.size > 0 && isEntitled() ? applyLock : undefined;
    if (!pendingUnlock) {
      applyLock();
      return;
    }
    // After a failure, which dash.js reports, the free Representations play on.
    for (const reload of [...reloads.values()]) reload().catch(() => undefined);
  };
}
