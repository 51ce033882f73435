import { TIMEOUT_STATUS } from "../errors.js";
import type { HttpRequest, HttpResponse } from "../player.js";

export interface XhrOptions {
  withCredentials: boolean;
  /** 0 is no limit. */
  timeoutMs: number;
  signal: AbortSignal;
  handleProgress(event: ProgressEvent): void;
}

export interface XhrResponse extends HttpResponse {
  statusText: string;
  /** As returned by getAllResponseHeaders. */
  headerText: string;
}

/** Sends a request as dash.js and video.js do. */
export function sendXhr({ url, headers, withCredentials }: HttpRequest, options: XhrOptions): Promise<XhrResponse> {
  const xhr = new XMLHttpRequest();
  xhr.open("GET", url);
  xhr.responseType = "arraybuffer";
  xhr.withCredentials = withCredentials ?? options.withCredentials;
  xhr.timeout = options.timeoutMs;
  for (const [name, value] of Object.entries(headers)) if (value) xhr.setRequestHeader(name, value);
  xhr.onprogress = (event) => options.handleProgress(event);
  options.signal.addEventListener("abort", () => xhr.abort());
  return new Promise((resolve) => {
    const finish = ({ type }: Event) =>
      resolve({
        status: type === "timeout" ? TIMEOUT_STATUS : xhr.status,
        url: xhr.responseURL || url,
        data: (xhr.response as ArrayBuffer | null) ?? new ArrayBuffer(0),
        statusText: xhr.statusText,
        headerText: xhr.getAllResponseHeaders(),
      });
    xhr.onload = xhr.onerror = xhr.onabort = xhr.ontimeout = finish;
    xhr.send();
  });
}

/** Parses the result of getAllResponseHeaders, whose names are in lower case. */
export function parseHeaders(headerText: string): Record<string, string> {
  const headers: Record<string, string> = {};
  for (const line of headerText.split("\r\n")) {
    const index = line.indexOf(": ");
    if (index > 0) headers[line.slice(0, index)] = line.slice(index + 2);
  }
  return headers;
}
