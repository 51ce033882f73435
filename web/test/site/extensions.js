// The ways in which each player lets a page load or change a response. Each function extends the player that it gets.

/** Reads a URL as a page's own code would, without chunkpay. */
function readSynchronously(url) {
  const xhr = new XMLHttpRequest();
  xhr.open("GET", url, false);
  xhr.overrideMimeType("text/plain; charset=x-user-defined");
  xhr.send();
  return Uint8Array.from(xhr.responseText, (character) => character.charCodeAt(0)).buffer;
}

const isSegment = (url) => url.includes(".m4s");
const fetchBody = async (url) => (await fetch(url))[isSegment(url) ? "arrayBuffer" : "text"]();

/** Returns a subclass of a loader of hls.js, whose function `mapResponse` changes each response. */
const extendHlsLoader = (BaseLoader, mapResponse) =>
  class extends BaseLoader {
    load(context, config, callbacks) {
      const onSuccess = (response, ...rest) => callbacks.onSuccess(mapResponse(response), ...rest);
      super.load(context, config, { ...callbacks, onSuccess });
    }
  };

/** The script of hls.js does not export this class. */
const getFetchLoader = () => new window.Hls({ progressive: true }).config.loader;

const HLS_EXTENSIONS = {
  loader: ({ config }) => (config.loader = class extends config.loader {}),
  xhrSetup: ({ config }) => (config.xhrSetup = (xhr, url) => xhr.open("GET", `${url}?token=1`)),
  fetchSetup({ config }) {
    config.loader = getFetchLoader();
    config.fetchSetup = ({ url }, parameters) => new Request(`${url}?token=1`, parameters);
  },
  fLoader: ({ config }) => (config.fLoader = window.Hls.DefaultConfig.loader),
  pLoader: ({ config }) => (config.pLoader = window.Hls.DefaultConfig.loader),
  "no loaders": ({ config }) => Object.assign(config, { fLoader: undefined, pLoader: undefined }),
  "a progressive fLoader": ({ config }) => Object.assign(config, { progressive: true, fLoader: getFetchLoader() }),
  "an fLoader for init sections"({ config }) {
    const mapResponse = (response) =>
      response.url.includes("init-") ? { ...response, data: readSynchronously(response.url) } : response;
    config.fLoader = extendHlsLoader(config.fLoader, mapResponse);
  },
  "a subclass of fLoader": ({ config }) => (config.fLoader = extendHlsLoader(config.fLoader, (response) => response)),
  "a subclass of pLoader that edits the text"({ config }) {
    config.pLoader = extendHlsLoader(config.pLoader, (response) => ({ ...response, data: `${response.data}\n` }));
  },
};

const NO_OPERATIONS = { abort() {}, reset() {}, resetInitialSettings() {} };

/** Has the interface of URLLoader and HTTPLoader. With `progress`, it delivers a segment as a low-latency one. */
function createUrlLoader(callbackName = "success") {
  return {
    ...NO_OPERATIONS,
    async load({ request, success, progress }) {
      request.startDate = request.firstByteDate = request.endDate = new Date();
      const data = await fetchBody(request.url);
      if (callbackName === "progress") progress({ data });
      else success(data, "OK", request.url);
    },
  };
}

/** Returns an extension of URLLoader that gives `loader` the requests for which `isMatch` holds. */
const divertRequests = (isMatch, loader) =>
  function () {
    const { load } = this.parent;
    return { load: (config) => (isMatch(config.request.url) ? loader.load(config) : load(config)) };
  };

/** Has the interface of XHRLoader and FetchLoader. */
const createXhrLoader = () => ({
  ...NO_OPERATIONS,
  async load({ url, customData }, response) {
    Object.assign(response, { url, status: 200, headers: {}, data: await fetchBody(url) });
    customData.onloadend();
  },
});

const DASH_EXTENSIONS = {
  SchemeLoaderFactory(player) {
    const getLoader = () => () => ({ create: () => createUrlLoader() });
    player.extend("SchemeLoaderFactory", () => ({ getLoader }), true);
  },
  URLLoader: (player) => player.extend("URLLoader", () => createUrlLoader(), true),
  "URLLoader for segments": (player) => player.extend("URLLoader", divertRequests(isSegment, createUrlLoader()), true),
  "URLLoader for low-latency segments"(player) {
    const isMediaSegment = (url) => url.includes("chunk-");
    player.extend("URLLoader", divertRequests(isMediaSegment, createUrlLoader("progress")), true);
  },
  "URLLoader for the MPD"(player) {
    player.extend(
      "URLLoader",
      divertRequests((url) => !isSegment(url), createUrlLoader()),
      true,
    );
  },
  "URLLoader for indexes"(player) {
    function extendLoader() {
      const { load } = this.parent;
      const isIndex = ({ type, startTime }) => type === "MediaSegment" && Number.isNaN(startTime);
      return { load: (config) => (isIndex(config.request) ? loadRange(config) : load(config)) };
    }
    async function loadRange({ request, success }) {
      const response = await fetch(request.url, { headers: { Range: `bytes=${request.range}` } });
      success(await response.arrayBuffer());
    }
    player.extend("URLLoader", extendLoader, true);
  },
  HTTPLoader: (player) => player.extend("HTTPLoader", () => createUrlLoader(), false),
  "HTTPLoader that delegates"(player) {
    function extendLoader() {
      const { load } = this.parent;
      return {
        load: (config) => load({ ...config, request: Object.assign(config.request, { url: addToken(config) }) }),
      };
    }
    const addToken = ({ request }) => `${request.url.split("?")[0]}?token=1`;
    player.extend("HTTPLoader", extendLoader, true);
  },
  XHRLoader: (player) => player.extend("XHRLoader", createXhrLoader, true),
  FetchLoader: (player) => player.extend("FetchLoader", createXhrLoader, true),
  "HTTPLoader and XHRLoader"(player) {
    player.extend("HTTPLoader", () => ({}), true);
    player.extend("XHRLoader", createXhrLoader, true);
  },
  "a request interceptor": (player) =>
    player.addRequestInterceptor(async (request) => Object.assign(request, { url: `${request.url}?token=1` })),
  "a request interceptor that posts": (player) =>
    player.addRequestInterceptor(async (request) =>
      Object.assign(request, isSegment(request.url) && { method: "POST" }),
    ),
  "a response interceptor": (player) => player.addResponseInterceptor(async (response) => response),
  "a response interceptor that loads": (player) =>
    player.addResponseInterceptor(async (response) =>
      Object.assign(response, { status: 200, data: await fetchBody(response.request.url) }),
    ),
};

function registerPlugin(scheme) {
  const { HttpFetchPlugin, NetworkingEngine } = window.shaka.net;
  const plugin = (uri, ...rest) => HttpFetchPlugin.parse(uri.replace("custom:", "http:"), ...rest);
  NetworkingEngine.registerScheme(scheme, plugin);
}

const addRequestFilter = (player, changeRequest) =>
  player.getNetworkingEngine().registerRequestFilter((_, request) => changeRequest(request));
const addResponseFilter = (player, changeResponse) =>
  player.getNetworkingEngine().registerResponseFilter((_, response) => changeResponse(response));

const SHAKA_EXTENSIONS = {
  "a plugin for http": () => registerPlugin("http"),
  "a plugin for another scheme"(player) {
    registerPlugin("custom");
    addRequestFilter(player, (request) => {
      request.uris = request.uris.map((uri) => (isSegment(uri) ? uri.replace("http:", "custom:") : uri));
    });
  },
  "a request filter": (player) =>
    addRequestFilter(player, (request) => void (request.uris = request.uris.map((uri) => `${uri}?token=1`))),
  "a request filter that posts": (player) =>
    addRequestFilter(player, (request) => void (isSegment(request.uris[0]) && (request.method = "POST"))),
  "a response filter that edits the playlist": (player) =>
    addResponseFilter(player, (response) => void (isSegment(response.uri) || (response.data = response.data.slice(0)))),
  "a response filter that loads": (player) =>
    addResponseFilter(player, async (response) => {
      if (isSegment(response.uri)) response.data = await fetchBody(response.uri);
    }),
  "cleared filters"(player) {
    player.getNetworkingEngine().clearAllRequestFilters();
    player.getNetworkingEngine().clearAllResponseFilters();
  },
};

const extendVhs = (player, extend) => player.on("xhr-hooks-ready", () => extend(player.tech(true).vhs));

/** A request function that ignores the option `xhr`. */
function sendOwnRequest(options, callback) {
  const finish = (error) => callback(error, Object.assign(request, { statusCode: request.status }));
  const request = window.videojs.xhr({ ...options, xhr: undefined }, finish);
  return request;
}

const VIDEOJS_EXTENSIONS = {
  "a request hook": (player) =>
    extendVhs(player, ({ xhr }) => xhr.onRequest((options) => ({ ...options, uri: `${options.uri}?token=1` }))),
  "a request hook with new options": () =>
    window.videojs.Vhs.xhr.onRequest(({ uri, responseType }) => ({ uri, responseType })),
  beforeRequest() {
    window.videojs.Vhs.xhr.beforeRequest = (options) => ({ ...options, xhr: !isSegment(options.uri) && options.xhr });
  },
  "a response hook that loads": (player) =>
    extendVhs(player, ({ xhr }) =>
      xhr.onResponse((request) => isSegment(request.uri) && (request.response = readSynchronously(request.uri))),
    ),
  "vhs.xhr": (player) => extendVhs(player, (vhs) => (vhs.xhr = sendOwnRequest)),
  "vhs.xhr that delegates": (player) =>
    extendVhs(player, (vhs) => {
      const { xhr } = vhs;
      vhs.xhr = (options, callback) => xhr(options, callback);
    }),
  "videojs.Vhs.xhr": () => (window.videojs.Vhs.xhr = sendOwnRequest),
  "a request interceptor"() {
    const { requestInterceptorsStorage } = window.videojs.xhr;
    requestInterceptorsStorage.enable();
    requestInterceptorsStorage.addInterceptor("segment", (request) => ({ ...request, uri: `${request.uri}?token=1` }));
  },
  middleware: () =>
    window.videojs.use("*", () => ({
      setSource: (source, next) => next(null, { ...source, src: `${source.src}?token=1` }),
    })),
  "a source handler"() {
    async function appendFiles(mediaSource, url) {
      const buffer = mediaSource.addSourceBuffer('video/mp4; codecs="avc1.42c00d"');
      const names = ["init-stream0.m4s", "chunk-stream0-00001.m4s"];
      const files = await Promise.all(names.map((name) => fetchBody(new URL(name, url).href)));
      if (mediaSource.readyState === "open") buffer.appendBuffer(await new Blob(files).arrayBuffer());
    }
    function handleSource({ src }, tech) {
      const mediaSource = new MediaSource();
      mediaSource.onsourceopen = () => appendFiles(mediaSource, src);
      tech.el().src = URL.createObjectURL(mediaSource);
    }
    const handler = { canPlayType: () => "probably", canHandleSource: () => "probably", handleSource };
    window.videojs.getTech("Html5").registerSourceHandler(handler, 0);
  },
};

export const EXTENSIONS = {
  hls: HLS_EXTENSIONS,
  dash: DASH_EXTENSIONS,
  shaka: SHAKA_EXTENSIONS,
  videojs: VIDEOJS_EXTENSIONS,
};
