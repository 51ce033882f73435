// Finds the signed playlist whose key tags replace those of a stitched one.
import type { Cdn } from "./cdn.js";
import { describeUri, ManifestUnavailableError } from "./errors.js";
import { applySignedKeys, defineVariables, listEncrypted, listKeys, refuseKey, removeKeys } from "./keys.js";
import { formatLocation, type TitleLocations } from "./locations.js";
import { decodeText, type Manifest, ROOT_PATH, verifyFile } from "./manifest.js";
import type { HttpResponse } from "./player.js";
import { ChunkpayError } from "./types.js";

export class StitchedKeys {
  readonly #variables = new Map<string, string>();

  constructor(
    private readonly cdn: Cdn,
    private readonly locations: TitleLocations,
    private readonly advertHosts: string[],
  ) {}

  /** Resolves to a result of filterResponse with the key tags of a signed playlist in place of its own. */
  async replaceKeys(manifest: Manifest, response: HttpResponse): Promise<HttpResponse> {
    const text = decodeText(response.data);
    defineVariables(text, response.url, this.#variables);
    // An advert host can show any video without a key.
    if (this.advertHosts.includes(new URL(response.url).host)) return response;
    if (!text.includes("EXT-X-KEY") && !(text.startsWith("<") && text.includes("urn:mpeg:dash:sea"))) return response;
    if (text.startsWith("<"))
      throw new ChunkpayError("not_listed", `${describeUri(response.url)} is an MPD with a key for whole segments`);
    return { ...response, data: new TextEncoder().encode(await this.#rewriteHls(manifest, text, response.url)).buffer };
  }

  async #rewriteHls(manifest: Manifest, text: string, url: string): Promise<string> {
    const identifyFile = (url: URL) => this.locations.listPaths(url)[0] ?? formatLocation(url);
    const stitched = listKeys(text, url, identifyFile, this.#variables);
    const [first] = listEncrypted(stitched);
    if (!first) return removeKeys(text);
    const start = Number(first.range.split("@")[1] ?? 0);
    const [chunk] = await manifest.findChunks(first.file, { start, end: start + 1 });
    let refusal: ChunkpayError | undefined;
    let missingPath: string | undefined;
    for (const path of await manifest.listSignedKeyPaths(chunk?.track)) {
      const signedText = await this.#loadSigned(manifest, path);
      const signedUrl = new URL(encodePath(path), this.cdn.titleUrl).href;
      const variables = new Map<string, string>();
      // Without the top playlist, a variable stays in the URIs, which does no harm in a query.
      if (signedText?.includes("IMPORT="))
        defineVariables((await this.#loadSigned(manifest, manifest.entry)) ?? "", signedUrl, variables);
      if (signedText === undefined) missingPath ??= path;
      try {
        const signed = listKeys(signedText ?? "", signedUrl, identifyFile, variables);
        const rewritten = applySignedKeys(stitched, signed);
        if (rewritten) return rewritten;
      } catch (error) {
        if (!(error instanceof ChunkpayError)) throw error;
        refusal ??= error;
      }
    }
    if (refusal) throw refusal;
    if (missingPath) refuseKey(first, `the title's directory does not serve ${missingPath} as it was signed`);
    refuseKey(first, "no signed playlist gives it one");
  }

  /** Resolves to undefined if the CDN refuses or alters the playlist or key table `path`. An outage rejects. */
  async #loadSigned(manifest: Manifest, path: string): Promise<string | undefined> {
    const [first, ...rest] = await manifest.findChunks(path, { start: 0, end: Infinity });
    if (!first) return undefined;
    // The browser's cache may hold an earlier publication, and a CDN may guard the whole directory of a premium rendition.
    for (const isRepeated of [false, true]) {
      try {
        const data = await this.cdn.fetchManifestFile(
          encodePath(path),
          isRepeated,
          isRepeated && manifest.isPremiumTrack(path),
        );
        await verifyFile([first, ...rest], data);
        return decodeText(data);
      } catch (error) {
        if (!(error instanceof ChunkpayError)) throw error;
        if (!(error instanceof ManifestUnavailableError)) continue;
        if (error.status !== 0) throw error;
        // A refusal without CORS headers also has status 0. In an outage, this request fails too.
        await this.cdn.fetchManifestFile(ROOT_PATH, true);
      }
    }
    return undefined;
  }
}

function encodePath(path: string): string {
  return path.split("/").map(encodeURIComponent).join("/");
}
