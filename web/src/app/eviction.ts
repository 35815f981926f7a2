// Telling whether the browser has deleted the device, as it may to make room. Chromium's eviction
// spares `localStorage`, so a mark there shows that there was one.

import { openDB } from "idb";
import type { Standing } from "../model";
import { ifPossible } from "./logging";

const MARK = "device";

export const LOST =
  "This browser has deleted the device that was here, with its keys and messages, as a browser may when it runs short of room. Link it again from another device of yours, or ask your operator for a recovery code, which brings back your groups.";

/** Firefox deletes the mark too, so a page also remembers that it ran the device. */
let wasRunning = false;

export const hadDevice = () => wasRunning || Boolean(ifPossible(() => localStorage.getItem(MARK)));

export function noteStanding({ is }: Standing) {
  if (is === "running") {
    wasRunning = true;
    ifPossible(() => localStorage.setItem(MARK, "1"));
  }
  // The other tab may erase it on purpose.
  if (is === "elsewhere") wasRunning = false;
}

export function noteErasure() {
  wasRunning = false;
  ifPossible(() => localStorage.removeItem(MARK));
}

/** A browser does not say when it evicts a site, so the app looks this often. */
export const LOOK_MS = 2000;

/** It fails if the browser cannot say. */
export const hasDatabase = async () =>
  (await indexedDB.databases()).some((it) => it.name === "hawser");

/** Whether the vault holds anything. It fails if the browser cannot say. */
export async function hasVault(): Promise<boolean> {
  if (!(await hasDatabase())) return false;
  // One that has gone meanwhile must not be made again.
  const db = await openDB("hawser", undefined, {
    upgrade: (_db, _from, _to, tx) => (tx.done.catch(() => {}), tx.abort()),
  });
  try {
    return (await db.count("slots")) > 0;
  } finally {
    db.close();
  }
}
