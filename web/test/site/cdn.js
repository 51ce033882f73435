// A CDN for one viewer, whose faults a test chooses.
import { once } from "node:events";
import { readFile } from "node:fs/promises";
import { createServer } from "node:http";
import { extname, join } from "node:path";
import { setTimeout as sleep } from "node:timers/promises";

const PIECE_BYTES = 16 * 1024;
const CONTENT_TYPES = { ".m3u8": "application/vnd.apple.mpegurl", ".mpd": "application/dash+xml" };

export async function listen(server, host = "127.0.0.1") {
  await once(server.listen({ port: 0, host: host === "127.0.0.1" ? host : "::" }), "listening");
  return `http://${host}:${server.address().port}`;
}

export function stopServer(server) {
  server.close();
  server.closeAllConnections();
}

export class Cdn {
  /** Each GET request, as `{ url, host, headers, status }`. */
  requests = [];
  byteCount = 0;
  /** The rate of the viewer's link, which all responses share. */
  bitsPerSecond = Infinity;
  latencyMs = 0;
  /**
   * Receives `{ url, path, host, headers }`, and may resolve to any of: `status` and `headers` to reply with; the `path`
   * to serve; the `body` to serve; `alter`, which maps the file's bytes; `ignoresRange`; `maxRangeBytes`; `isReset`.
   */
  intercept = () => undefined;

  #server = createServer((request, response) => void this.#serve(request, response));
  #linkFreeAt = 0;

  /** Serves the files of `directory`. */
  static async start(directory, host) {
    const cdn = Object.assign(new Cdn(), { directory });
    cdn.url = await listen(cdn.#server, host);
    return cdn;
  }

  stop() {
    stopServer(this.#server);
  }

  async #serve({ method, url, headers }, response) {
    response.setHeader("Access-Control-Allow-Origin", headers.origin ?? "*");
    response.setHeader("Access-Control-Allow-Credentials", "true");
    response.setHeader("Access-Control-Allow-Headers", headers["access-control-request-headers"] ?? "");
    response.setHeader("Access-Control-Expose-Headers", "Retry-After, Content-Range");
    if (method === "OPTIONS") return response.writeHead(204).end();
    const request = { url, path: url.split("?")[0], host: headers.host, headers };
    this.requests.push(request);
    const plan = (await this.intercept(request)) ?? {};
    if (plan.isReset) return response.destroy();
    if (this.latencyMs > 0) await sleep(this.latencyMs);
    const path = plan.path ?? request.path;
    let body = plan.body ? Buffer.from(plan.body) : await readFile(join(this.directory, path)).catch(() => undefined);
    if (plan.status || !body) return response.writeHead((request.status = plan.status ?? 404), plan.headers).end();
    if (plan.alter) body = Buffer.from(plan.alter(body));
    const [, first, last] = (!plan.ignoresRange && /^bytes=(\d+)-(\d*)$/.exec(headers.range)) || [];
    if (first) {
      const end = Math.min(
        body.length,
        last ? Number(last) + 1 : Infinity,
        Number(first) + (plan.maxRangeBytes ?? Infinity),
      );
      response.setHeader("Content-Range", `bytes ${first}-${end - 1}/${body.length}`);
      body = body.subarray(Number(first), end);
    }
    const contentType = CONTENT_TYPES[extname(path)] ?? "application/octet-stream";
    response.writeHead((request.status = first ? 206 : 200), {
      "Content-Length": body.length,
      "Content-Type": contentType,
      ...plan.headers,
    });
    await this.#sendPaced(response, body);
  }

  async #sendPaced(response, body) {
    for (let offset = 0; offset < body.length && !response.destroyed; offset += PIECE_BYTES) {
      const piece = body.subarray(offset, offset + PIECE_BYTES);
      // The allowance of 20 ms makes up for late timers.
      this.#linkFreeAt =
        Math.max(this.#linkFreeAt, performance.now() - 20) + (8000 * piece.length) / this.bitsPerSecond;
      if (this.#linkFreeAt > performance.now()) await sleep(this.#linkFreeAt - performance.now());
      this.byteCount += piece.length;
      response.write(piece);
    }
    response.end();
  }
}
