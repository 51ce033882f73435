// A module of its own, so that it is evaluated only where it is needed.
import { ed25519 } from "@noble/curves/ed25519.js";

export { sha256 } from "@noble/hashes/sha2.js";

export function verifySignature(publicKey: Uint8Array, message: Uint8Array, signature: Uint8Array): boolean {
  // A table for the base point takes longer to build than the one verification that would use it.
  ed25519.Point.BASE.precompute(1);
  return ed25519.verify(signature, message, publicKey, { zip215: false });
}
