// A second copy of the write-ahead log's messages. A browser writes `localStorage` to the disk seconds
// later, so that outlasts only the page. This is synced at once, and so outlasts the browser too.
//
// The app works on without it, as the worker soon saves the same words.

import { type IDBPDatabase, openDB } from "idb";

const STORE = "records";

let opening: Promise<IDBPDatabase> | undefined;

async function use<T>(work: (db: IDBPDatabase) => Promise<T>): Promise<T | undefined> {
  try {
    opening ??= openDB("hawser-log", 1, {
      upgrade: (db) => void db.createObjectStore(STORE),
      terminated: () => void (opening = undefined),
    });
    return await work(await opening);
  } catch (error) {
    opening = undefined;
    console.warn(error);
  }
}

export const put = (name: string, hex: string) =>
  use((db) => {
    const tx = db.transaction(STORE, "readwrite", { durability: "strict" });
    return Promise.all([tx.store.put([name, hex], name), tx.done]);
  });

export const remove = (name: string) => use((db) => db.delete(STORE, name));
export const clear = () => use((db) => db.clear(STORE));

export const list = async (): Promise<[name: string, hex: string][]> =>
  (await use((db) => db.getAll(STORE))) ?? [];
