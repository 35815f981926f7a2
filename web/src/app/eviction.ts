// A browser may delete the device to make room. This makes that less likely, and tells if it has.
//
// Firefox spares a site that has a database open, so the page keeps one open between its workers.
// Chromium's eviction spares `localStorage`, so a mark there shows that there was a device.

import { type IDBPDatabase, openDB } from "idb";
import type { Standing } from "../model";
import { ifPossible } from "./logging";

const MARK = "device";

export const LOST =
  "This browser has deleted the device that was here, with its keys and messages, as a browser may when it runs short of room. Link it again from another device of yours, or ask your operator for a recovery code, which brings back your groups.";

/** Firefox deletes the mark too, so a page also remembers that it ran the device. */
let wasRunning = false;
let held: Promise<IDBPDatabase | void> | undefined;

export const hadDevice = () => wasRunning || Boolean(ifPossible(() => localStorage.getItem(MARK)));

export function noteStanding({ is }: Standing) {
  if (is === "running") {
    wasRunning = true;
    ifPossible(() => localStorage.setItem(MARK, "1"));
  }
  if (is === "running" || is === "broken") held ??= open().catch(() => void (held = undefined));
  // The other tab may erase it on purpose.
  if (is === "elsewhere") ((wasRunning = false), release());
}

export function noteErasure() {
  wasRunning = false;
  ifPossible(() => localStorage.removeItem(MARK));
}

/** Whether the vault holds anything. It fails if the browser cannot say. */
export async function hasVault(): Promise<boolean> {
  if (!(await indexedDB.databases()).some((it) => it.name === "hawser")) return false;
  const db = await open();
  return db
    .count("slots")
    .then(Boolean)
    .finally(() => db.close());
}

/** It makes no database, and holds up no other tab's upgrade. */
async function open() {
  return openDB("hawser", undefined, {
    upgrade: (_db, _from, _to, tx) => (tx.done.catch(() => {}), tx.abort()),
    blocking: release,
  });
}

function release() {
  void held?.then((db) => db?.close());
  held = undefined;
}
