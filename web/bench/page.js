// The page that the measurements load. It plays one rendition of the sample title with the chosen engine.
import Hls from "hls.js";

const RENDITION_480P = 1;

const ENGINES = {
  async chunkpay({ titleUrl, publisherKey, account, token, gatewayUrl, hlsConfig }, totals) {
    const { Chunkpay } = await import("../dist/index.js");
    const chunkpay = new Chunkpay({
      title: "sample",
      titleUrl,
      publisherKey,
      wasmUrl: "/chunkpay.wasm",
      settings: { upload: true },
      swarm: { account, login: () => token, gatewayUrl },
    });
    const hls = new Hls({ ...chunkpay.hlsConfig, ...hlsConfig, startLevel: RENDITION_480P });
    chunkpay.attach(hls);
    chunkpay.on("statistics", ({ peerBytes, originBytes }) => Object.assign(totals, { peerBytes, originBytes }));
    return hls;
  },

  async "p2p-media-loader"({ trackerUrl }, totals) {
    const { HlsJsP2PEngine } = await import("p2p-media-loader-hlsjs");
    // Both defaults name public servers.
    const core = { announceTrackers: [trackerUrl], rtcConfig: { iceServers: [] } };
    const hls = new (HlsJsP2PEngine.injectMixin(Hls))({ startLevel: RENDITION_480P, p2p: { core } });
    hls.p2pEngine.addEventListener("onChunkDownloaded", (byteCount, source) => {
      totals[source === "p2p" ? "peerBytes" : "originBytes"] += byteCount;
    });
    return hls;
  },
};

/** Starts playback, and waits for the first frame. */
window.play = async (engine, options) => {
  const video = document.querySelector("video");
  window.totals = { peerBytes: 0, originBytes: 0, stallCount: 0 };
  const hls = await ENGINES[engine](options, window.totals);
  hls.on(Hls.Events.MANIFEST_PARSED, () => (hls.loadLevel = RENDITION_480P));
  hls.loadSource(options.titleUrl);
  hls.attachMedia(video);
  await new Promise((resolve) => video.requestVideoFrameCallback(resolve));
  video.addEventListener("waiting", () => window.totals.stallCount++);
};
