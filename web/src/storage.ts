// One account's wallets and entitlement in IndexedDB.
//
// A wallet belongs to one connection at a time, which holds its Web Lock. An account therefore has as many wallets as it
// had tabs open. A new connection adopts one that is free, and drains and deletes the others.
//
// Firefox aborts the transactions of a page that is closing, so a wallet's last state goes to localStorage, which is
// synchronous. It supersedes IndexedDB until the next save there.
import type { CoreWallet } from "./core.js";
import type { Entitlement } from "./types.js";

const DATABASE_NAME = "chunkpay";
const DATABASE_VERSION = 1;
/** The longest wait for IndexedDB, which takes seconds on a busy device. Playback does not wait. */
const STORAGE_TIMEOUT_MS = 10_000;
type StoreName = "wallets" | "entitlements";

/** A locked wallet. */
export interface Wallet extends CoreWallet {
  unlock(): void;
  delete(): Promise<void>;
}

/** A wallet that lasts as long as the page. */
export function createMemoryWallet(): Wallet {
  const resolve = () => Promise.resolve();
  return {
    contents: undefined,
    save: resolve,
    saveUrgently: () => undefined,
    delete: resolve,
    unlock: () => undefined,
  };
}

export class AccountStorage {
  private constructor(
    private readonly database: IDBDatabase,
    private readonly account: string,
  ) {}

  static async open(account: string): Promise<AccountStorage> {
    if (!("locks" in navigator)) throw new Error("the Web Locks API is unavailable; serve the page over HTTPS");
    const request = indexedDB.open(DATABASE_NAME, DATABASE_VERSION);
    request.onupgradeneeded = () => {
      request.result.createObjectStore("wallets" satisfies StoreName);
      request.result.createObjectStore("entitlements" satisfies StoreName);
    };
    return new Promise((resolve, reject) => {
      request.onsuccess = () => resolve(new AccountStorage(request.result, account));
      request.onerror = () => reject(request.error ?? new Error(`cannot open the database ${DATABASE_NAME}`));
    });
  }

  close(): void {
    this.database.close();
  }

  /** Locks a wallet that no session uses, or a new one. */
  async acquireWallet(): Promise<Wallet> {
    for await (const wallet of this.lockFreeWallets()) return wallet;
    const key = [this.account, crypto.getRandomValues(new Uint32Array(4)).join("-")];
    const wallet = await this.lockWallet(key);
    if (!wallet) throw new Error("a new wallet is already locked");
    // The key makes an urgent save findable. If this write fails, the first save reports the cause.
    this.runRequest("wallets", "readwrite", (store) => store.put(undefined, key)).catch(() => undefined);
    return wallet;
  }

  /** Yields each wallet that no session uses. The caller unlocks it. */
  async *lockFreeWallets(): AsyncGenerator<Wallet> {
    // An array sorts after every string, so this range holds all keys [account, ID].
    const range = IDBKeyRange.bound([this.account], [this.account, []]);
    for (const key of await this.runRequest("wallets", "readonly", (store) => store.getAllKeys(range))) {
      const wallet = await this.lockWallet(key);
      if (wallet) yield wallet;
    }
  }

  loadEntitlement(): Promise<Entitlement | undefined> {
    return this.runRequest(
      "entitlements",
      "readonly",
      (store) => store.get(this.account) as IDBRequest<Entitlement | undefined>,
    );
  }

  async saveEntitlement(entitlement: Entitlement): Promise<void> {
    await this.runRequest("entitlements", "readwrite", (store) => store.put(entitlement, this.account));
  }

  private async lockWallet(key: IDBValidKey): Promise<Wallet | undefined> {
    const name = `${DATABASE_NAME} wallet ${JSON.stringify(key)}`;
    const unlock = await requestLock(name);
    if (!unlock) return undefined;
    try {
      const readUrgentSave = () => accessLocalStorage((storage) => storage.getItem(name));
      const removeUrgentSave = () => accessLocalStorage((storage) => storage.removeItem(name));
      const urgentSave = readUrgentSave();
      return {
        contents: urgentSave
          ? Uint8Array.from(urgentSave, (character) => character.charCodeAt(0))
          : await this.runRequest(
              "wallets",
              "readonly",
              (store) => store.get(key) as IDBRequest<Uint8Array | undefined>,
            ),
        save: async (contents) => {
          const superseded = readUrgentSave();
          await this.runRequest("wallets", "readwrite", (store) => store.put(contents, key));
          if (superseded && superseded === readUrgentSave()) removeUrgentSave();
        },
        saveUrgently: (contents) => {
          const text = Array.from(contents, (byte) => String.fromCharCode(byte)).join("");
          accessLocalStorage((storage) => storage.setItem(name, text));
        },
        delete: () => {
          removeUrgentSave();
          return this.runRequest("wallets", "readwrite", (store) => store.delete(key));
        },
        unlock,
      };
    } catch (error) {
      unlock();
      throw error;
    }
  }

  /** Runs one request in its own transaction, and resolves once that is durable. */
  private runRequest<Result>(
    name: StoreName,
    mode: IDBTransactionMode,
    createRequest: (store: IDBObjectStore) => IDBRequest<Result>,
  ): Promise<Result> {
    return new Promise((resolve, reject) => {
      const transaction = this.database.transaction(name, mode, { durability: "strict" });
      const request = createRequest(transaction.objectStore(name));
      transaction.oncomplete = () => resolve(request.result);
      transaction.onabort = () => reject(transaction.error ?? new Error(`the transaction on ${name} was aborted`));
    });
  }
}

/** Returns the result of `work`, or rejects after STORAGE_TIMEOUT_MS. */
export function applyStorageTimeout<Result>(work: Promise<Result>): Promise<Result> {
  const timeout = new Promise<never>((_, reject) => {
    setTimeout(() => reject(new Error(`IndexedDB did not answer in ${STORAGE_TIMEOUT_MS} ms`)), STORAGE_TIMEOUT_MS);
  });
  return Promise.race([work, timeout]);
}

/** Returns undefined in a browser that blocks or has filled its localStorage. */
export function accessLocalStorage<Result>(access: (storage: Storage) => Result): Result | undefined {
  try {
    return access(localStorage);
  } catch {
    return undefined;
  }
}

/** Returns the function that releases the lock, or undefined if it is held. Closing the tab also releases it. */
function requestLock(name: string): Promise<(() => void) | undefined> {
  return new Promise((resolve, reject) => {
    navigator.locks
      .request(name, { ifAvailable: true }, async (lock) => {
        if (lock) await new Promise<void>((release) => resolve(release));
        else resolve(undefined);
      })
      .catch(reject);
  });
}
