// WebCrypto is absent from pages without HTTPS, and has Ed25519 only from Chromium 137, which no TV has.

export type Bytes = Uint8Array<ArrayBuffer>;

export async function computeHash(data: Bytes): Promise<Uint8Array> {
  if (!isSecureContext) return (await import("./crypto-fallback.js")).sha256(data);
  return new Uint8Array(await crypto.subtle.digest("SHA-256", data));
}

/** Returns the function that checks a signature by `publicKey`. */
export async function createVerifier(
  publicKey: Bytes,
): Promise<(message: Bytes, signature: Bytes) => Promise<boolean> | boolean> {
  try {
    const key = await crypto.subtle.importKey("raw", publicKey, "Ed25519", false, ["verify"]);
    return (message, signature) => crypto.subtle.verify("Ed25519", key, signature, message);
  } catch {
    const { verifySignature } = await import("./crypto-fallback.js");
    return (message, signature) => verifySignature(publicKey, message, signature);
  }
}
