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
