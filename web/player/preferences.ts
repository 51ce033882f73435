// The viewer's switches, which this browser remembers for each account.
import type { Settings } from "../src/index.js";
import { accessLocalStorage } from "../src/storage.js";
import type { Playback } from "./playback.js";
import { getElement, setText } from "./view.js";

export class Preferences {
  readonly #key: string;
  readonly #upload = getElement("upload", HTMLInputElement);
  readonly #usePeers = getElement("use-peers", HTMLInputElement);
  readonly #uploadCap = getElement("upload-cap", HTMLSelectElement);

  /** Sets the controls to what was last chosen. */
  constructor(account: string) {
    this.#key = `chunkpay player ${account}`;
    this.#loadControls();
  }

  #readStored(): URLSearchParams {
    return new URLSearchParams(accessLocalStorage((storage) => storage.getItem(this.#key)) ?? "");
  }

  #loadControls(): void {
    const stored = this.#readStored();
    this.#upload.checked = stored.get("upload") === "true";
    this.#usePeers.checked = stored.get("usePeers") !== "false";
    this.#uploadCap.value = stored.get("uploadCap") ?? "";
    if (this.#uploadCap.selectedIndex < 0) this.#uploadCap.value = "";
  }

  /** The settings that must hold from the first request on. */
  get switches(): Pick<Settings, "upload" | "originOnly"> {
    return { upload: this.#upload.checked, originOnly: !this.#usePeers.checked };
  }

  /** Applies the controls to the current title, now and whenever any tab of the account changes them. */
  bind(playback: Playback): void {
    const defaultCap = playback.chunkpay.settings.uploadBitsPerSecond;
    const applyControls = () => {
      const { chunkpay } = playback;
      chunkpay.updateSettings({ ...this.switches, uploadBitsPerSecond: Number(this.#uploadCap.value) || defaultCap });
      let hint = "Serve other viewers for credit";
      if (chunkpay.isMetered) hint = "Paused on this metered connection";
      if (!this.#usePeers.checked) hint = "Paused while peers are off";
      setText("upload-hint", hint);
    };
    const controls = { upload: this.#upload, usePeers: this.#usePeers, uploadCap: this.#uploadCap };
    for (const [name, control] of Object.entries(controls)) {
      control.onchange = () => {
        applyControls();
        this.#saveValue(name, control instanceof HTMLInputElement ? String(control.checked) : control.value);
      };
    }
    const applyStored = () => {
      this.#loadControls();
      applyControls();
    };
    // The key is null after clear(). A page in the back/forward cache gets no such event.
    addEventListener("storage", ({ key }) => (key ?? this.#key) === this.#key && applyStored());
    addEventListener("pageshow", ({ persisted }) => persisted && applyStored());
    applyControls();
  }

  /** Leaves the other values, which another tab may have changed. */
  #saveValue(name: string, value: string): void {
    const values = this.#readStored();
    values.set(name, value);
    accessLocalStorage((storage) => storage.setItem(this.#key, values.toString()));
  }
}
