export { Chunkpay } from "./chunkpay.js";
export type { HttpRequest, HttpResponse, Player, PlayerRequest, PlayerResponse } from "./player.js";
export { Seeder, type SeederOptions, type SeederStatistics } from "./seeder.js";
export * from "./types.js";
export type { Order, Quote, SpendStatus } from "./money.js";
