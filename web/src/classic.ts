// The exports of the classic script, as the global `chunkpayLibrary`.
export { attachDash } from "./adapters/dash.js";
export { attachShaka } from "./adapters/shaka.js";
export { attachVideojs } from "./adapters/videojs.js";
export * from "./index.js";
