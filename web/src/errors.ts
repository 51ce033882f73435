import { ChunkpayError } from "./types.js";

/** Converts a rejection of the WebAssembly module, or any exception, which gets `defaultCode`. */
export function convertError(cause: unknown, defaultCode = "failed"): ChunkpayError {
  if (cause instanceof ChunkpayError) return cause;
  const { code, message } = Object(cause) as { code?: unknown; message?: unknown };
  return new ChunkpayError(
    typeof code === "string" ? code : defaultCode,
    typeof message === "string" ? message : String(cause),
  );
}

const CODES_BY_STATUS: Partial<Record<number, string>> = {
  401: "origin_forbidden",
  403: "origin_forbidden",
  404: "origin_not_found",
  408: "timeout",
  410: "origin_not_found",
};

/** The status that stands for a timeout. */
export const TIMEOUT_STATUS = 408;

/** A request that failed at the origin. `status` is the HTTP status, or 0 if there was no response. */
export class OriginError extends ChunkpayError {
  constructor(
    url: string,
    readonly status: number,
  ) {
    // The query may hold a signature, and pages log these messages.
    const cause = status === 0 ? "a network error" : `HTTP status ${status}`;
    super(CODES_BY_STATUS[status] ?? "failed", `${url.replace(/\?.*/, "")} failed with ${cause}`);
  }
}

/** A transient failure of a request for the manifest's root or one of its pages. */
export class ManifestUnavailableError extends OriginError {}

/** The longest URI in an error message. One with the scheme `data` may have any length. */
const MAX_URI_LENGTH = 1000;

/** Returns `uri` for an error message, without its query, which may hold a signature. */
export function describeUri(uri: string): string {
  return uri.replace(/[?#].*/, "").slice(0, MAX_URI_LENGTH);
}
