import type { Player } from "../player.js";

/** The part of `Chunkpay` that this module uses. That class imports this module. */
export interface Attachable {
  readonly isSupported: boolean;
  attachPlayer(player: Player): void;
  close(): Promise<void>;
}

/** A player's hooks cannot be removed, so they are installed once, and read the title that is current from this. */
interface Attachment {
  chunkpay: Attachable;
  hooks?: Player;
}

const attachments = new WeakMap<object, Attachment>();

/**
 * Makes `chunkpay` the current one of `player`, and closes the previous one. `installHooks` runs only for the first,
 * and is given the function that returns the current one.
 */
export function attachTo<Chunkpay extends Attachable>(
  player: object,
  chunkpay: Chunkpay,
  installHooks: (getChunkpay: () => Chunkpay) => Player,
): void {
  if (!chunkpay.isSupported) return;
  const attachment = attachments.get(player) ?? { chunkpay };
  attachments.set(player, attachment);
  if (attachment.chunkpay !== chunkpay) {
    void attachment.chunkpay.close();
    attachment.chunkpay = chunkpay;
  }
  chunkpay.attachPlayer((attachment.hooks ??= installHooks(() => attachment.chunkpay as Chunkpay)));
}
