export { Chunkpay } from "./chunkpay.js";
export type { HttpRequest, HttpResponse, Player, PlayerRequest, PlayerResponse, Reload, Verifier } from "./player.js";
export { Seeder, type SeederOptions } from "./seeder.js";
export * from "./types.js";
