// The device's database. A batch is saved whole and durably, or not at all.
//
// Opening it takes a new tenure, and a save under an older one fails. So even a tab that wakes
// from being frozen, and believes that it still holds the lock, cannot write. As a device says
// nothing that it has not saved, that tab cannot use a key twice either.

import { type IDBPDatabase, openDB, unwrap } from "idb";

const STORES = ["pairs", "timeline", "meta"];
const STRICT = { durability: "strict" } as const;

export type Batch = [
  changes: [key: Uint8Array<ArrayBuffer>, value: Uint8Array | null][],
  entries: [position: number, entry: Uint8Array][],
  notes: string,
];

export interface Saved {
  keys: Uint8Array[];
  values: Uint8Array[];
  entries: Uint8Array[];
  notes: string;
}

/** Another tab has the device now. */
export class Displaced extends Error {}

export class Store {
  private constructor(
    private db: IDBPDatabase,
    private tenure: string,
  ) {}

  static async open(): Promise<[Store, Saved | null]> {
    const upgrade = (db: IDBPDatabase) => STORES.forEach((name) => db.createObjectStore(name));
    const store = new Store(await openDB("hawser", 1, { upgrade }), crypto.randomUUID());
    const tx = store.db.transaction(STORES, "readwrite", STRICT);
    const [keys, values, entries, notes] = await Promise.all([
      tx.objectStore("pairs").getAllKeys(),
      tx.objectStore("pairs").getAll(),
      tx.objectStore("timeline").getAll(),
      tx.objectStore("meta").get("notes"),
      tx.objectStore("meta").put(store.tenure, "tenure"),
      tx.done,
    ]);
    const saved = {
      keys: keys.map((key) => new Uint8Array(key as ArrayBuffer)),
      values,
      entries,
      notes,
    };
    return [store, keys.length > 0 ? saved : null];
  }

  save([changes, entries, notes]: Batch): Promise<void> {
    return this.write((tx) => {
      const [pairs, timeline, meta] = STORES.map((name) => tx.objectStore(name));
      for (const [key, value] of changes) {
        if (value) pairs.put(value, key);
        else pairs.delete(key);
      }
      for (const [position, entry] of entries) timeline.put(entry, position);
      meta.put(notes, "notes");
    });
  }

  erase(): Promise<void> {
    return this.write((tx) => {
      tx.objectStore("pairs").clear();
      tx.objectStore("timeline").clear();
      tx.objectStore("meta").delete("notes");
    });
  }

  private async write(change: (tx: IDBTransaction) => void): Promise<void> {
    const tx = this.db.transaction(STORES, "readwrite", STRICT);
    if ((await tx.objectStore("meta").get("tenure")) !== this.tenure) throw new Displaced();
    try {
      change(unwrap(tx));
    } catch (error) {
      // Left alone, it would commit the part that was done.
      tx.abort();
      throw error;
    }
    await tx.done;
  }
}
