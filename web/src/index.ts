export { Chunkpay } from "./chunkpay.js";
export type { HttpRequest, HttpResponse, Player, PlayerRequest, PlayerResponse } from "./player.js";
export * from "./types.js";
export type { Order, Quote, SpendStatus } from "./money.js";
