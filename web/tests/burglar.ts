// Someone who has a browser's profile, and can run scripts as the app.

import { readdirSync, readFileSync } from "node:fs";
import type { Page } from "@playwright/test";

/** All that the vault holds, with each seed in hexadecimal. */
export function opened(page: Page) {
  // The app may be saving meanwhile, and then a seed is gone before it is read.
  const attempt = (tries: number): ReturnType<typeof open> =>
    page.evaluate(open).catch((error) => (tries > 0 ? attempt(tries - 1) : Promise.reject(error)));
  return attempt(20);
}

/** Runs in the page. */
async function open() {
  const done = <T>(request: IDBRequest<T>) =>
    new Promise<T>((answer) => (request.onsuccess = () => answer(request.result)));
  const db = await done(indexedDB.open("hawser"));
  const tx = db.transaction(["sealed", "slots", "meta"]);
  const [names, values, slots, master] = await Promise.all([
    done(tx.objectStore("sealed").getAllKeys()),
    done(tx.objectStore("sealed").getAll()),
    done(tx.objectStore("slots").getAll()),
    done(tx.objectStore("meta").get("master")),
  ]);
  db.close();
  if (master.extractable) throw new Error("the master key can be exported");
  const file = await (await navigator.storage.getDirectory()).getFileHandle("seeds");
  const seeds = new Uint8Array(await (await file.getFile()).arrayBuffer());
  const crack = async (name: string, index: number) => {
    const salt = seeds.slice(32 * slots[index], 32 * slots[index] + 32);
    const from = { name: "HKDF", hash: "SHA-256", salt, info: new TextEncoder().encode(name) };
    const aes = { name: "AES-GCM", length: 256, iv: new Uint8Array(12) };
    const key = await crypto.subtle.deriveKey(from, master, aes, false, ["decrypt"]);
    const value = new TextDecoder().decode(await crypto.subtle.decrypt(aes, key, values[index]));
    return { name, value, seed: [...salt].map((it) => it.toString(16).padStart(2, "0")).join("") };
  };
  return Promise.all(names.map((name, index) => crack(name as string, index)));
}

/** Whether any file under a folder holds some bytes. */
export function rummage(folder: string): (bytes: Buffer) => boolean {
  const files = readdirSync(folder, { recursive: true, withFileTypes: true })
    .filter((it) => it.isFile())
    .map((it) => readFileSync(`${it.parentPath}/${it.name}`));
  return (bytes) => files.some((file) => file.includes(bytes));
}
