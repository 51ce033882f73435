// The viewer's switches, which this browser remembers for each account.
import type { Chunkpay, Settings } from "../src/index.js";
import { accessLocalStorage } from "../src/storage.js";
import { getElement, setText } from "./view.js";

export class Preferences {
  readonly #key: string;
  readonly #upload = getElement("upload", HTMLInputElement);
  readonly #usePeers = getElement("use-peers", HTMLInputElement);
  readonly #uploadCap = getElement("upload-cap", HTMLSelectElement);

  /** Sets the controls to what was last chosen. */
  constructor(account: string) {
    this.#key = `chunkpay player ${account}`;
    const stored = new URLSearchParams(accessLocalStorage((storage) => storage.getItem(this.#key)) ?? "");
    this.#upload.checked = stored.get("upload") === "true";
    this.#usePeers.checked = stored.get("usePeers") !== "false";
    this.#uploadCap.value = stored.get("uploadCap") ?? "";
    if (this.#uploadCap.selectedIndex < 0) this.#uploadCap.value = "";
  }

  /** The settings that must hold from the first request on. */
  get switches(): Pick<Settings, "upload" | "originOnly"> {
    return { upload: this.#upload.checked, originOnly: !this.#usePeers.checked };
  }

  /** Applies the controls to `chunkpay`, now and whenever they change. */
  bind(chunkpay: Chunkpay): void {
    const defaultCap = chunkpay.settings.uploadBitsPerSecond;
    const applyControls = () => {
      chunkpay.updateSettings({ ...this.switches, uploadBitsPerSecond: Number(this.#uploadCap.value) || defaultCap });
      let hint = "Serve other viewers for credit";
      if (chunkpay.isMetered) hint = "Paused on this metered connection";
      if (!this.#usePeers.checked) hint = "Paused while peers are off";
      setText("upload-hint", hint);
    };
    for (const control of [this.#upload, this.#usePeers, this.#uploadCap]) {
      control.onchange = () => {
        applyControls();
        this.#saveControls();
      };
    }
    applyControls();
  }

  #saveControls(): void {
    const values = new URLSearchParams({
      upload: String(this.#upload.checked),
      usePeers: String(this.#usePeers.checked),
      uploadCap: this.#uploadCap.value,
    });
    accessLocalStorage((storage) => storage.setItem(this.#key, values.toString()));
  }
}
