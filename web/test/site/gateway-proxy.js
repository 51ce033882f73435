// A reverse proxy in front of one gateway, which counts what pages send.
import { once } from "node:events";
import { readFile } from "node:fs/promises";
import { createServer, get } from "node:https";
import { join } from "node:path";
import { pipeline } from "node:stream";
import { connect } from "node:tls";

const BINARY_OPCODE = 2;

/** Calls `handleFrame` with the unmasked payload of each binary WebSocket frame that a page sends on `socket`. */
function readFrames(socket, handleFrame) {
  let unread = Buffer.alloc(0);
  socket.on("data", (data) => {
    for (unread = Buffer.concat([unread, data]); unread.length >= 6;) {
      const shortLength = unread[1] & 0x7f;
      const [start, length] = shortLength < 126 ? [6, shortLength] : [8, unread.readUInt16BE(2)];
      if (unread.length < start + length) return;
      const payload = unread
        .subarray(start, start + length)
        .map((byte, index) => byte ^ unread[start - 4 + (index % 4)]);
      if ((unread[0] & 0x0f) === BINARY_OPCODE) handleFrame(payload);
      unread = unread.subarray(start + length);
    }
  });
}

export class GatewayProxy {
  /** The path of each request, including those that open a WebSocket. */
  requests = [];
  /** The frames from pages as `{ timeMs, data }`. */
  frames = [];
  /** The open WebSockets of pages. */
  sockets = new Set();
  /** The names, in lower case, of the request headers that are not forwarded. */
  droppedHeaders = [];
  /** The number of upgrade requests that have offered a subprotocol. */
  subprotocolCount = 0;
  #isDown = false;
  #server;

  static async start({ directory, gatewayUrls }) {
    const readKey = (name) => readFile(join(directory, "keys", name));
    const [ca, cert, key] = await Promise.all(["ca.crt", "public.crt", "public.key"].map(readKey));
    const proxy = new GatewayProxy();
    const { hostname: host, port } = new URL(gatewayUrls[0]);
    proxy.#server = createServer({ cert, key }, (request, response) =>
      proxy.#forwardRequest({ host, port, ca }, request, response),
    );
    proxy.#server.on("upgrade", (request, socket) => proxy.#forwardSocket({ host, port, ca }, request, socket));
    await once(proxy.#server.listen(0, "127.0.0.1"), "listening");
    proxy.url = `https://127.0.0.1:${proxy.#server.address().port}`;
    return proxy;
  }

  /** Starts an outage, which ends the open WebSockets and refuses new requests, or ends it. */
  setDown(isDown) {
    this.#isDown = isDown;
    if (isDown) this.sockets.forEach((socket) => socket.destroy());
  }

  stop() {
    this.setDown(true);
    this.#server.close();
    this.#server.closeAllConnections();
  }

  #forwardRequest(gateway, { url }, response) {
    this.requests.push(url);
    if (this.#isDown) return response.destroy();
    get({ ...gateway, path: url }, (reply) => reply.pipe(response.writeHead(reply.statusCode, reply.headers))).on(
      "error",
      () => response.destroy(),
    );
  }

  #forwardSocket(gateway, { url, headers }, socket) {
    this.requests.push(url);
    if (this.#isDown) return socket.destroy();
    const recordFrame = (data) => this.frames.push({ timeMs: performance.now(), data });
    if ("sec-websocket-protocol" in headers) this.subprotocolCount++;
    const lines = Object.entries(headers)
      .filter(([name]) => !this.droppedHeaders.includes(name))
      .map(([name, value]) => `${name}: ${value}\r\n`);
    const upstream = connect(gateway);
    upstream.write(`GET ${url} HTTP/1.1\r\n${lines.join("")}\r\n`);
    this.sockets.add(socket);
    pipeline(socket, upstream, socket, () => this.sockets.delete(socket));
    readFrames(socket, recordFrame);
  }
}
