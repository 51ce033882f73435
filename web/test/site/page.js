// The page of a Viewer. It plays a title as an integrator's page would, posts its state to the site, and runs the
// commands in the replies, so that a test needs no more from a browser than to open a URL.
import { EXTENSIONS } from "./extensions.js";
import { instrumentWebRtc } from "./webrtc.js";

const REPORT_INTERVAL_MS = 200;
const SCRIPTS = { hls: "hls.js", shaka: "shaka.js", dash: "dash.js", videojs: "video.js" };

const video = document.querySelector("video");
const state = { errors: [], fatalErrors: [], stallMs: 0, statisticsByTitle: {}, spendStates: [], shownHeights: [] };

/** Calls `attach`, and applies the test's extension of the player before or after that. */
function attachAndExtend({ player, extension, isExtendedFirst }, attach) {
  const extend = () => EXTENSIONS[player][extension]?.(window.player);
  if (isExtendedFirst) extend();
  attach();
  if (!isExtendedFirst) extend();
}

/** Each starts its player, with `chunkpay` if that is set, and returns the function that destroys it. */
const PLAYERS = {
  hls(chunkpay, _, config) {
    const { url, bufferSeconds, hlsConfig } = config;
    const buffer = bufferSeconds && { maxBufferLength: bufferSeconds, maxMaxBufferLength: bufferSeconds };
    const hls = (window.player = new window.Hls({ ...chunkpay?.hlsConfig, ...buffer, ...hlsConfig }));
    attachAndExtend(config, () => chunkpay?.attach(hls));
    hls.on("hlsError", (_, { fatal, details }) => fatal && state.fatalErrors.push(details));
    hls.loadSource(url);
    hls.attachMedia(video);
    return () => hls.destroy();
  },

  shaka(chunkpay, { attachShaka }, config) {
    const { url, bufferSeconds, shakaConfig, subtitlesUrl } = config;
    window.shaka.polyfill.installAll();
    const player = (window.player = new window.shaka.Player());
    const recordError = ({ severity, code }) => severity === 2 && state.fatalErrors.push(`Shaka ${code}`);
    if (bufferSeconds) player.configure("streaming.bufferingGoal", bufferSeconds);
    if (shakaConfig) player.configure(shakaConfig);
    attachAndExtend(config, () => chunkpay && attachShaka(chunkpay, player, window.shaka));
    player.addEventListener("error", ({ detail }) => recordError(detail));
    player
      .attach(video)
      .then(() => player.load(url))
      .then(
        async () =>
          subtitlesUrl && player.selectTextTrack(await player.addTextTrackAsync(subtitlesUrl, "en", "subtitles")),
      )
      .catch(recordError);
    return () => player.destroy();
  },

  dash(chunkpay, { attachDash }, config) {
    const { url, bufferSeconds: seconds, dashConfig, subtitlesUrl } = config;
    const player = (window.player = window.dashjs.MediaPlayer().create());
    const buffer = {
      bufferTimeDefault: seconds,
      bufferTimeAtTopQuality: seconds,
      bufferTimeAtTopQualityLongForm: seconds,
    };
    if (seconds) player.updateSettings({ streaming: { buffer } });
    if (dashConfig) player.updateSettings(dashConfig);
    attachAndExtend(config, () => chunkpay && attachDash(chunkpay, player));
    player.on("error", ({ error }) => state.fatalErrors.push(error.message));
    if (subtitlesUrl) {
      const subtitle = { id: "page", url: subtitlesUrl, language: "en", mimeType: "text/vtt", bandwidth: 256 };
      player.addExternalSubtitle(new window.dashjs.ExternalSubtitle(subtitle));
    }
    player.initialize(video, url, true);
    return () => player.destroy();
  },

  videojs(chunkpay, { attachVideojs }, config) {
    const { url, bufferSeconds, vhsConfig, hookLevel } = config;
    const { videojs } = window;
    if (bufferSeconds) videojs.Vhs.GOAL_BUFFER_LENGTH = videojs.Vhs.MAX_GOAL_BUFFER_LENGTH = bufferSeconds;
    const player = (window.player = videojs(video, {
      html5: { vhs: { limitRenditionByPlayerDimensions: false, ...vhsConfig } },
    }));
    attachAndExtend(config, () => chunkpay && attachVideojs(chunkpay, player));
    const addToken = (options) => ({ ...options, uri: `${options.uri}?token=1` });
    if (hookLevel === "global") videojs.Vhs.xhr.onRequest(addToken);
    if (hookLevel === "player") player.on("xhr-hooks-ready", () => player.tech(true).vhs.xhr.onRequest(addToken));
    player.on("xhr-hooks-ready", () => player.tech(true).vhs.xhr.onResponse?.((xhr) => xhr.getResponseHeader("Age")));
    player.on("error", () => state.fatalErrors.push(player.error().message));
    player.src({ src: url, type: url.includes(".mpd") ? "application/dash+xml" : "application/x-mpegURL" });
    return () => player.dispose();
  },
};

function loadScript(name) {
  return new Promise((onload, onerror) => {
    document.head.append(Object.assign(document.createElement("script"), { src: `/${name}`, onload, onerror }));
  });
}

async function loadLibrary({ player, isClassic }) {
  if (isClassic) return loadScript("dist/chunkpay.min.js").then(() => window.chunkpayLibrary);
  const paths = ["/dist/index.js", ...(player === "hls" ? [] : [`/dist/adapters/${player}.js`])];
  return Object.assign({}, ...(await Promise.all(paths.map((path) => import(path)))));
}

/** Makes hls.js and chunkpay each add a header, and sets a cookie. */
function addHooks(config) {
  document.cookie = "session=1";
  config.hlsConfig = {
    xhrSetup(xhr, url) {
      xhr.open("GET", url);
      xhr.setRequestHeader("X-Player", "player");
    },
  };
  config.options.prepareRequest = (request) => (request.headers.set("X-Prepared", "prepared"), request);
}

function createChunkpay({ Chunkpay }, { options, mapping }) {
  if (options.swarm) options.swarm.login = () => options.swarm.token;
  if (options.swarm?.socketUrl) options.swarm.formatSocketUrl = () => options.swarm.socketUrl;
  if (mapping) options.rewrittenPlaylists.mapUrl = ({ pathname }) => new RegExp(mapping).exec(pathname)?.[1];
  const chunkpay = (window.chunkpay = new Chunkpay(options));
  chunkpay.on("statistics", (statistics) => (state.statistics = state.statisticsByTitle[options.title] = statistics));
  chunkpay.on("error", ({ code, message }) => state.errors.push({ code, message }));
  chunkpay.on("spend", (status) => state.spendStates.push(status.state));
  return chunkpay;
}

/** Adds the time from each `waiting` event to the next `playing` event, other than at the start and after a seek. */
function measureStalls() {
  let [isPlaying, stalledAt] = [false, undefined];
  const beginStall = () => {
    const { buffered, currentTime } = video;
    // With data in the buffer, it is the decoder that is late, as on a loaded machine.
    const isEmpty = buffered.length === 0 || buffered.end(buffered.length - 1) < currentTime + 1;
    if (isPlaying && isEmpty && !video.seeking) stalledAt ??= performance.now();
  };
  const endStall = () => {
    if (video.playbackRate === 0 || video.readyState < video.HAVE_FUTURE_DATA) return;
    if (stalledAt) state.stallMs += performance.now() - stalledAt;
    stalledAt = undefined;
  };
  video.addEventListener("waiting", beginStall);
  // Shaka stops the clock by the playback rate while it buffers.
  video.addEventListener("ratechange", () => (video.playbackRate === 0 ? beginStall() : endStall()));
  video.addEventListener("playing", endStall);
  video.addEventListener("timeupdate", () => (isPlaying ||= video.currentTime > 0.1));
}

/** Counts the buffers with `marker` that reach the decoder. */
function countForgedAppends(marker) {
  const { appendBuffer } = SourceBuffer.prototype;
  state.forgedAppendCount = 0;
  SourceBuffer.prototype.appendBuffer = function (data) {
    if (new TextDecoder("latin1").decode(data).includes(marker)) state.forgedAppendCount++;
    return appendBuffer.call(this, data);
  };
}

async function start() {
  const config = await (await fetch(`config${location.search}`)).json();
  if (!config.hasOwnNetwork) instrumentWebRtc();
  for (const name of config.missingGlobals ?? []) delete window[name];
  await loadScript(SCRIPTS[config.player]);
  const library = config.options ? await loadLibrary(config) : {};
  if (config.hasHooks) addHooks(config);
  if (config.forgeryMarker) countForgedAppends(config.forgeryMarker);
  video.addEventListener("resize", () => state.shownHeights.push(video.videoHeight));
  measureStalls();
  if (config.connectsFirst) {
    const { swarm } = config.options;
    await library.Chunkpay.connect({ swarm: { ...swarm, login: () => swarm.earlyToken ?? swarm.token } });
    await new Promise((resolve) => (window.startPlayback = resolve));
  }
  const startedAt = performance.now();
  video.requestVideoFrameCallback?.(() => (state.firstFrameMs = performance.now() - startedAt));
  let chunkpay = config.options && createChunkpay(library, config);
  let destroy = PLAYERS[config.player](chunkpay, library, config);
  return {
    seek: (seconds) => (video.currentTime = seconds),
    pause: () => video.pause(),
    updateSettings: (settings) => chunkpay.updateSettings(settings),
    /** Plays `url` in the same player, with a new Chunkpay if `title` is set. */
    loadNext({ url, title }) {
      const { player } = window;
      const attachHls = (chunkpay, hls) => chunkpay.attach(hls);
      const attach = {
        hls: attachHls,
        shaka: library.attachShaka,
        dash: library.attachDash,
        videojs: library.attachVideojs,
      }[config.player];
      const recordFailure = (error) => state.fatalErrors.push(`loadNext: ${error.name ?? "Shaka"} ${error.code}`);
      if (title) {
        chunkpay = createChunkpay(library, { options: { ...config.options, title, titleUrl: url } });
        attach(chunkpay, player, window.shaka);
      }
      if (config.player === "hls") (player.loadSource(url), video.play().catch(recordFailure));
      if (config.player === "shaka") player.load(url).catch(recordFailure);
      if (config.player === "dash") player.attachSource(url);
      if (config.player === "videojs") player.src({ src: url, type: player.currentType() });
    },
    /** Destroys the player, and plays `title` in a new one. */
    replacePlayer({ url, title }) {
      destroy();
      chunkpay = createChunkpay(library, { options: { ...config.options, title, titleUrl: url } });
      destroy = PLAYERS[config.player](chunkpay, library, { ...config, url });
    },
    /** Like `replacePlayer`, for a page that needs a while to learn the next title's URL. */
    async replacePlayerLater({ url, title }) {
      await chunkpay.handOver();
      destroy();
      await new Promise((resolve) => setTimeout(resolve, 500));
      chunkpay = createChunkpay(library, { options: { ...config.options, title, titleUrl: url } });
      destroy = PLAYERS[config.player](chunkpay, library, { ...config, url });
    },
    disconnect: () => library.Chunkpay.disconnect(),
    async close() {
      destroy();
      await chunkpay?.close();
      // The final statistics are emitted in a microtask.
      setTimeout(() => (state.isClosed = true));
    },
  };
}

/** Uses XMLHttpRequest, since a test may have removed fetch. */
function postState(commands) {
  const { currentTime, videoHeight, buffered } = video;
  const bufferedEnd = buffered.length > 0 ? buffered.end(buffered.length - 1) : 0;
  const xhr = new XMLHttpRequest();
  xhr.open("POST", `state${location.search}`);
  xhr.onload = () => JSON.parse(xhr.responseText).forEach(([name, argument]) => commands[name](argument));
  xhr.onloadend = () => setTimeout(postState, REPORT_INTERVAL_MS, commands);
  xhr.send(JSON.stringify({ ...state, currentTime, videoHeight, bufferedEnd, userAgent: navigator.userAgent }));
}

window.addEventListener("error", ({ message }) => state.fatalErrors.push(message));
window.addEventListener("unhandledrejection", ({ reason }) =>
  state.errors.push({ code: "unhandled", message: `${reason}` }),
);
start().then(postState, (error) => {
  state.fatalErrors.push(`${error.stack ?? error}`);
  postState({});
});
