// Named values, sealed, in IndexedDB. Changes are saved whole and durably, or not at all.
//
// Each value has a key of its own, made from its seed and a master key that scripts cannot export.
// Once a save has returned, the seeds of what it replaced are gone, and so those values are too.
//
// Opening it takes a new tenure, and a save under an older one fails. So even a tab that wakes
// from being frozen, and believes that it still holds the lock, cannot write. As a device says
// nothing that it has not saved, that tab cannot use a key twice either.

import { type IDBPDatabase, type IDBPTransaction, openDB, unwrap } from "idb";
import type { Bytes } from "../model";
import { Displaced, Seeds } from "./seeds";

const VERSION = 5;
/** Sealed values, and their seeds' slots, both by name. */
const STORES = ["sealed", "slots", "meta"];
const STRICT = { durability: "strict" } as const;
/** How a transaction fails on a connection that the browser has closed. */
const DISCONNECTED = ["InvalidStateError", "UnknownError", "AbortError"];

type Transaction = IDBPTransaction<unknown, string[], IDBTransactionMode>;

export class Vault {
  private constructor(
    private db: IDBPDatabase,
    private tenure: string,
    private master: CryptoKey,
    private seeds: Seeds,
    private slots: Map<string, number>,
  ) {}

  /** With `erase`, it is emptied first, whichever version filled it. */
  static async open(erase: boolean): Promise<Vault> {
    const db = await openDB("hawser", VERSION, {
      upgrade(db, earlier, _, tx) {
        STORES.forEach((name) => db.objectStoreNames.contains(name) || db.createObjectStore(name));
        if (earlier > 0) void tx.objectStore("meta").put(earlier, "outdated");
      },
    });
    if (!erase && (await db.get("meta", "outdated"))) {
      throw new Error("an earlier version saved this device, in a form that this one cannot read");
    }
    const [tenure, secret] = [crypto.randomUUID(), crypto.getRandomValues(new Uint8Array(32))];
    const fresh = await crypto.subtle.importKey("raw", secret, "HKDF", false, ["deriveKey"]);
    // The file is fenced first, so that no earlier tenure can have used a slot that is not listed.
    const seeds = await Seeds.open();
    const tx = db.transaction([...db.objectStoreNames], "readwrite", STRICT);
    if (erase) await Promise.all([...db.objectStoreNames].map((it) => tx.objectStore(it).clear()));
    const [meta, slots] = [tx.objectStore("meta"), tx.objectStore("slots")];
    const master: CryptoKey = (await meta.get("master")) ?? fresh;
    const [names, numbers] = await Promise.all([
      slots.getAllKeys() as Promise<string[]>,
      slots.getAll() as Promise<number[]>,
      master === fresh && meta.put(master, "master"),
      meta.put(tenure, "tenure"),
      tx.done,
    ]);
    await seeds.keepOnly(new Set(numbers));
    const listed = new Map(names.map((name, index) => [name, numbers[index]]));
    return new Vault(db, tenure, master, seeds, listed);
  }

  has = (name: string) => this.slots.has(name);

  names = (start: string) => [...this.slots.keys()].filter((name) => name.startsWith(start));

  async read(name: string): Promise<Bytes | null> {
    return this.has(name) ? (await this.within(IDBKeyRange.only(name)))[0][1] : null;
  }

  /** The values whose names begin so, in order of name. */
  list(start: string): Promise<[name: string, value: Bytes][]> {
    return this.within(IDBKeyRange.bound(start, `${start}\uffff`));
  }

  /** `null` deletes. One save must end before the next begins. */
  async save(changes: Map<string, Bytes | null>): Promise<void> {
    const puts = [...changes].filter((change): change is [string, Bytes] => change[1] !== null);
    const taken = await this.seeds.take(puts.length);
    const sealed = await Promise.all(
      puts.map(([name, value], index) => this.cipher("encrypt", name, taken[index], value)),
    );
    const replaced = [...changes.keys()].filter(this.has);
    await this.transact("readwrite", async (tx) => {
      const [values, slots] = STORES.map((name) => unwrap(tx).objectStore(name));
      for (const name of replaced.filter((name) => !changes.get(name))) {
        values.delete(name);
        slots.delete(name);
      }
      puts.forEach(([name], n) => (values.put(sealed[n], name), slots.put(taken[n], name)));
    });
    const spent = replaced.map((name) => this.slots.get(name)!);
    replaced.forEach((name) => this.slots.delete(name));
    puts.forEach(([name], index) => this.slots.set(name, taken[index]));
    await this.seeds.renew(spent);
  }

  private async within(range: IDBKeyRange): Promise<[name: string, value: Bytes][]> {
    const [names, values] = await this.transact("readonly", (tx) => {
      const store = tx.objectStore("sealed");
      return Promise.all([store.getAllKeys(range), store.getAll(range)]);
    });
    const open = async (name: string, sealed: Bytes): Promise<[string, Bytes]> => [
      name,
      await this.cipher("decrypt", name, this.slots.get(name)!, sealed).catch(() => {
        throw new Error("this device’s saved state is damaged");
      }),
    ];
    return Promise.all(names.map((name, index) => open(name as string, values[index])));
  }

  /**
   * Safari closes the connection of a page in the background, so this tries once more on a new one.
   * The first try may have committed, so doing the work twice must be the same as doing it once.
   */
  private async transact<T>(mode: IDBTransactionMode, work: (tx: Transaction) => Promise<T>) {
    try {
      return await this.transactOnce(mode, work);
    } catch (error) {
      if (!DISCONNECTED.includes((error as Error).name)) throw error;
      this.db.close();
      // A database that has been deleted meanwhile must not be made again without its stores.
      this.db = await openDB("hawser", VERSION, {
        upgrade: (_db, _from, _to, tx) => (tx.done.catch(() => {}), tx.abort()),
      });
      return this.transactOnce(mode, work);
    }
  }

  private async transactOnce<T>(mode: IDBTransactionMode, work: (tx: Transaction) => Promise<T>) {
    const tx = this.db.transaction(STORES, mode, STRICT);
    const fenced = async () => {
      if ((await tx.objectStore("meta").get("tenure")) !== this.tenure) throw new Displaced();
      return work(tx);
    };
    try {
      return (await Promise.all([fenced(), tx.done]))[0];
    } catch (error) {
      try {
        // Left alone, it would commit the part that was done.
        tx.abort();
      } catch {
        // It has ended already.
      }
      throw error;
    }
  }

  /** A seed seals one value, so the nonce can be fixed. */
  private async cipher(verb: "encrypt" | "decrypt", name: string, slot: number, bytes: Bytes) {
    const info = new TextEncoder().encode(name);
    const from = { name: "HKDF", hash: "SHA-256", salt: this.seeds.get(slot), info };
    const aes = { name: "AES-GCM", length: 256, iv: new Uint8Array(12) };
    const key = await crypto.subtle.deriveKey(from, this.master, aes, false, [verb]);
    return new Uint8Array(await crypto.subtle[verb](aes, key, bytes));
  }
}
