// One account's wallets and entitlement in IndexedDB.
//
// A wallet belongs to one connection at a time, which holds its Web Lock. Each connection starts a new one, so that
// nothing that an earlier page left can stop it. drainer.ts settles and deletes those that are free.
//
// Firefox aborts the transactions of a page that is closing, so a wallet's last state goes to localStorage, which is
// synchronous. But a crash of the browser may revive an item that was removed there long before. So each copy has a
// revision, and the higher one is current.
import type { CoreWallet } from "./core.js";
import type { Entitlement } from "./types.js";

const DATABASE_NAME = "chunkpay";
const DATABASE_VERSION = 1;
/** The longest wait for IndexedDB, which takes seconds on a busy device. Playback does not wait. */
const STORAGE_TIMEOUT_MS = 10_000;
/** A wallet ends with its checksum, which ties a revision to its copy. */
const CHECKSUM_BYTES = 4;
/** "entitlements" also holds each wallet's revision, because a tab of an earlier release would block a new store. */
const STORE_NAMES = ["wallets", "entitlements"] as const;
type Stores = Record<(typeof STORE_NAMES)[number], IDBObjectStore>;

/** The name of an account, or UNASSIGNED, and a random ID. */
type WalletKey = [string | typeof UNASSIGNED, string];
/** Stands for the name in the key of a wallet that was stored under the name of another account than its own. */
const UNASSIGNED = 0;

/** A locked wallet, whose `contents` are those of the last save. */
export interface Wallet extends CoreWallet {
  unlock(): void;
  delete(): Promise<void>;
}

export interface StoredWallet extends Wallet {
  readonly name: string;
  readonly isUnassigned: boolean;
  /** Moves the wallet to where the pages of every account find it. */
  unassign(): Promise<void>;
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
  /** Undefined once the browser has closed the database, as when the site's data is cleared. */
  #opening: Promise<IDBDatabase> | undefined;
  #isClosed = false;

  private constructor(private readonly account: string) {}

  static async open(account: string): Promise<AccountStorage> {
    if (!("locks" in navigator)) throw new Error("the Web Locks API is unavailable; serve the page over HTTPS");
    const storage = new AccountStorage(account);
    await storage.#openDatabase();
    return storage;
  }

  close(): void {
    this.#isClosed = true;
    this.#opening?.then(
      (database) => database.close(),
      () => undefined,
    );
  }

  /** Locks a new wallet. `reportError` receives the first of each series of failed saves. */
  async createWallet(reportError: (error: unknown) => void): Promise<Wallet> {
    const key: WalletKey = [this.account, createWalletId()];
    const wallet = await this.#lockWallet(key);
    if (!wallet) throw new Error("a new wallet is already locked");
    // The key makes an urgent save findable. If this write fails, the first save reports the cause.
    this.#runTransaction("readwrite", ({ wallets }) => wallets.put(undefined, key)).catch(() => undefined);
    let isFailing = false;
    const save = wallet.save.bind(wallet);
    wallet.save = (contents) =>
      save(contents).then(
        () => void (isFailing = false),
        (error: unknown) => {
          if (!isFailing) reportError(error);
          isFailing = true;
          throw error;
        },
      );
    return wallet;
  }

  /** Yields each wallet, of the account or unassigned, that no connection uses. The caller unlocks it. */
  async *lockFreeWallets(): AsyncGenerator<StoredWallet> {
    const visited = new Set<string>();
    // Locking a wallet may add another.
    for (let count = -1; count < visited.size;) {
      count = visited.size;
      const keys = await this.#runTransaction("readonly", ({ wallets }) => wallets.getAllKeys());
      for (const key of keys as WalletKey[]) {
        if ((key[0] !== this.account && key[0] !== UNASSIGNED) || visited.has(formatName(key))) continue;
        visited.add(formatName(key));
        const wallet = await this.#lockWallet(key);
        if (wallet) yield wallet;
      }
    }
  }

  loadEntitlement(): Promise<Entitlement | undefined> {
    return this.#readValue("entitlements", this.account);
  }

  async saveEntitlement(entitlement: Entitlement): Promise<void> {
    await this.#runTransaction("readwrite", ({ entitlements }) => entitlements.put(entitlement, this.account));
  }

  async #lockWallet(key: WalletKey): Promise<StoredWallet | undefined> {
    const name = formatName(key);
    const unlock = await requestLock(name);
    if (!unlock) return undefined;
    try {
      const urgentCopy = new UrgentCopy(name);
      const current = await this.#loadCurrentCopy(key, urgentCopy);
      let { revision } = current;
      const wallet = {
        name,
        isUnassigned: key[0] === UNASSIGNED,
        contents: current.contents,
        save: async (contents: Uint8Array) => {
          const savedRevision = ++revision;
          wallet.contents = contents;
          await this.#runTransaction("readwrite", ({ wallets, entitlements }) => {
            entitlements.put(savedRevision, key);
            return wallets.put(contents, key);
          });
          if ((urgentCopy.read()?.revision ?? 0) < savedRevision) urgentCopy.remove();
        },
        saveUrgently: (contents: Uint8Array) => urgentCopy.write((wallet.contents = contents), ++revision),
        delete: async () => {
          await this.#runTransaction("readwrite", ({ wallets, entitlements }) => {
            entitlements.delete(key);
            return wallets.delete(key);
          });
          urgentCopy.remove();
        },
        unassign: async () => {
          await this.#runTransaction("readwrite", ({ wallets }) => wallets.put(wallet.contents, [UNASSIGNED, key[1]]));
          await wallet.delete();
        },
        unlock,
      };
      return wallet;
    } catch (error) {
      unlock();
      throw error;
    }
  }

  async #loadCurrentCopy(key: WalletKey, urgentCopy: UrgentCopy): Promise<{ contents?: Uint8Array; revision: number }> {
    const [contents, revision = 0] = await Promise.all([
      this.#readValue<Uint8Array>("wallets", key),
      this.#readValue<number>("entitlements", key),
    ]);
    const urgent = urgentCopy.read();
    if (!urgent) return { contents, revision };
    if (urgent.revision !== undefined) {
      return urgent.revision > revision
        ? { contents: urgent.contents, revision: urgent.revision }
        : { contents, revision };
    }
    // An earlier release wrote no revision, so either copy may be the newer. Both are safe to settle.
    if (contents && String(contents) !== String(urgent.contents))
      await this.#runTransaction("readwrite", ({ wallets }) => wallets.put(contents, [key[0], createWalletId()]));
    return { contents: urgent.contents, revision };
  }

  #readValue<Value>(name: keyof Stores, key: IDBValidKey): Promise<Value | undefined> {
    return this.#runTransaction("readonly", (stores) => stores[name].get(key) as IDBRequest<Value | undefined>);
  }

  #openDatabase(): Promise<IDBDatabase> {
    if (this.#isClosed) return Promise.reject(new Error(`the database ${DATABASE_NAME} is closed`));
    return (this.#opening ??= new Promise((resolve, reject) => {
      const request = indexedDB.open(DATABASE_NAME, DATABASE_VERSION);
      request.onupgradeneeded = () => STORE_NAMES.forEach((name) => request.result.createObjectStore(name));
      request.onsuccess = () => {
        const database = request.result;
        // An open database would block a page that deletes it.
        database.onclose = database.onversionchange = () => {
          database.close();
          this.#opening = undefined;
        };
        resolve(database);
      };
      request.onerror = () => {
        this.#opening = undefined;
        reject(request.error ?? new Error(`cannot open the database ${DATABASE_NAME}`));
      };
    }));
  }

  /** Resolves to the result of the request that `createRequest` returns, once its transaction is durable. */
  async #runTransaction<Result>(
    mode: IDBTransactionMode,
    createRequest: (stores: Stores) => IDBRequest<Result>,
  ): Promise<Result> {
    const transaction = (await this.#openDatabase()).transaction(STORE_NAMES, mode, { durability: "strict" });
    const request = createRequest({
      wallets: transaction.objectStore("wallets"),
      entitlements: transaction.objectStore("entitlements"),
    });
    return new Promise((resolve, reject) => {
      transaction.oncomplete = () => resolve(request.result);
      transaction.onabort = () => reject(transaction.error ?? new Error("the transaction was aborted"));
    });
  }
}

/** A wallet's copy in localStorage. Earlier releases read and write only the item `name`. */
class UrgentCopy {
  constructor(private readonly name: string) {}

  /** The revision is undefined if an earlier release wrote the copy. */
  read(): { contents: Uint8Array; revision: number | undefined } | undefined {
    return accessLocalStorage((storage) => {
      const text = storage.getItem(this.name);
      if (!text) return undefined;
      const [revision, checksum] = JSON.parse(storage.getItem(`${this.name} revision`) ?? "[]") as [number?, string?];
      const contents = Uint8Array.from(text, (character) => character.charCodeAt(0));
      return { contents, revision: checksum === text.slice(-CHECKSUM_BYTES) ? revision : undefined };
    });
  }

  write(contents: Uint8Array, revision: number): void {
    const text = Array.from(contents, (byte) => String.fromCharCode(byte)).join("");
    accessLocalStorage((storage) => {
      storage.setItem(this.name, text);
      storage.setItem(`${this.name} revision`, JSON.stringify([revision, text.slice(-CHECKSUM_BYTES)]));
    });
  }

  remove(): void {
    accessLocalStorage((storage) => [this.name, `${this.name} revision`].forEach((item) => storage.removeItem(item)));
  }
}

function createWalletId(): string {
  return crypto.getRandomValues(new Uint32Array(4)).join("-");
}

/** Returns the name of a wallet's lock and of its copy in localStorage. */
function formatName(key: WalletKey): string {
  return `${DATABASE_NAME} wallet ${JSON.stringify(key)}`;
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
