// The sender of protocol/loginseal in WebCrypto, which costs the module's download nothing: the base mode of HPKE
// (RFC 9180) with DHKEM(P-256, HKDF-SHA256), HKDF-SHA256 and AES-128-GCM. The names follow sections 4 and 5 of the RFC.
import type { Bytes } from "./crypto.js";

const CURVE = { name: "ECDH", namedCurve: "P-256" };
const KEM_SUITE = "KEM\x00\x10";
const HPKE_SUITE = "HPKE\x00\x10\x00\x01\x00\x01";
/** HMAC pads its key with zeros, and WebCrypto refuses an empty key. */
const EMPTY_SALT = new Uint8Array(32);

export interface SealedLogin {
  /** The key ID, the encapsulated key and the ciphertext. */
  request: Bytes;
  /** Decrypts the gateway's next sealed frame. It also returns the secret of the connection's Proof. */
  openReply(nonce: Bytes, ciphertext: Bytes): Promise<{ frame: Bytes; proof: Bytes }>;
}

interface Context {
  encapsulatedKey: Bytes;
  key: Bytes;
  baseNonce: Bytes;
  exporterSecret: Bytes;
}

/** Each character of a string is one byte. */
function concatenate(...parts: (string | Bytes)[]): Bytes {
  const arrays = parts.map((part) => (typeof part === "string" ? Uint8Array.from(part, (c) => c.charCodeAt(0)) : part));
  const result = new Uint8Array(arrays.reduce((size, array) => size + array.length, 0));
  let offset = 0;
  for (const array of arrays) {
    result.set(array, offset);
    offset += array.length;
  }
  return result;
}

async function computeHmac(secret: Bytes, ...parts: (string | Bytes)[]): Promise<Bytes> {
  const key = await crypto.subtle.importKey("raw", secret, { name: "HMAC", hash: "SHA-256" }, false, ["sign"]);
  return new Uint8Array(await crypto.subtle.sign("HMAC", key, concatenate(...parts)));
}

function extractLabeled(suite: string, salt: Bytes, label: string, input: string | Bytes): Promise<Bytes> {
  return computeHmac(salt, "HPKE-v1", suite, label, input);
}

/** `size` is at most 32, which is one block of HKDF-Expand. */
async function expandLabeled(suite: string, secret: Bytes, label: string, info: Bytes, size: number): Promise<Bytes> {
  return (await computeHmac(secret, Uint8Array.of(0, size), "HPKE-v1", suite, label, info, "\x01")).slice(0, size);
}

async function applyAesGcm(operation: "encrypt" | "decrypt", secret: Bytes, iv: Bytes, input: Bytes): Promise<Bytes> {
  const key = await crypto.subtle.importKey("raw", secret, "AES-GCM", false, [operation]);
  return new Uint8Array(await crypto.subtle[operation]({ name: "AES-GCM", iv }, key, input));
}

/** SetupBaseS of the RFC. */
async function createContext(gatewayKey: Bytes): Promise<Context> {
  const { subtle } = crypto;
  const ephemeral = await subtle.generateKey(CURVE, false, ["deriveBits"]);
  const recipientKey = await subtle.importKey("raw", gatewayKey, CURVE, false, []);
  const dh = new Uint8Array(await subtle.deriveBits({ ...CURVE, public: recipientKey }, ephemeral.privateKey, 256));
  const encapsulatedKey = new Uint8Array(await subtle.exportKey("raw", ephemeral.publicKey));
  const kemSecret = await extractLabeled(KEM_SUITE, EMPTY_SALT, "eae_prk", dh);
  const kemContext = concatenate(encapsulatedKey, gatewayKey);
  const sharedSecret = await expandLabeled(KEM_SUITE, kemSecret, "shared_secret", kemContext, 32);

  const scheduleContext = concatenate(
    "\x00",
    await extractLabeled(HPKE_SUITE, EMPTY_SALT, "psk_id_hash", ""),
    await extractLabeled(HPKE_SUITE, EMPTY_SALT, "info_hash", "chunkpay sealed login 1"),
  );
  const secret = await extractLabeled(HPKE_SUITE, sharedSecret, "secret", "");
  const expand = (label: string, size: number) => expandLabeled(HPKE_SUITE, secret, label, scheduleContext, size);
  return {
    encapsulatedKey,
    key: await expand("key", 16),
    baseNonce: await expand("base_nonce", 12),
    exporterSecret: await expand("exp", 32),
  };
}

export class LoginSealer {
  /** The context of the first login, which is prepared while the wallet and the token load. Each seals one login. */
  #prepared: Promise<Context> | undefined;

  constructor(readonly gatewayKey: Bytes) {
    this.#prepared = createContext(gatewayKey);
    // `sealLogin` reports the failure.
    this.#prepared.catch(() => undefined);
  }

  async sealLogin(frame: Bytes): Promise<SealedLogin> {
    const preparing = this.#prepared ?? createContext(this.gatewayKey);
    this.#prepared = undefined;
    const { encapsulatedKey, key, baseNonce, exporterSecret } = await preparing;
    const ciphertext = await applyAesGcm("encrypt", key, baseNonce, frame);
    let replySecret: Bytes | undefined;
    let replyCount = 0;
    return {
      request: concatenate(this.gatewayKey.slice(1, 5), encapsulatedKey, ciphertext),
      async openReply(nonce, sealedFrame) {
        const exportContext = concatenate("chunkpay sealed reply 1", nonce);
        replySecret ??= await expandLabeled(HPKE_SUITE, exporterSecret, "sec", exportContext, 32);
        const iv = new Uint8Array(12);
        new DataView(iv.buffer).setUint32(8, replyCount++);
        const opened = await applyAesGcm("decrypt", replySecret.slice(0, 16), iv, sealedFrame);
        return { frame: opened, proof: replySecret.slice(16) };
      },
    };
  }
}
