export { Chunkpay } from "./chunkpay.js";
export * from "./types.js";
