// The page's end of the write-ahead log, which `../wal.ts` explains.

import type { Args, Calls } from "../model";
import {
  advance,
  isReceipted,
  type Logged,
  type Place,
  type Ratchet,
  type Receipts,
  type Sealed,
  seal,
} from "../wal";
import * as durable from "./durable-log";

const PREFIX = "wal/";
/** A tab that has lost the device may not know yet, and must not overwrite its successor's records. */
const TAB = Math.random().toString(36).slice(2);

let ratchet: Ratchet | undefined;
let receipts: Receipts = { log: "", earlier: [] };
/** The records that have a durable copy. */
const copied = new Set<number>();

const nameOf = (number: number) => `${PREFIX}${TAB}/${number}`;
const names = () => Object.keys(localStorage).filter((name) => name.startsWith(PREFIX));

/** The app works on if `localStorage` is full or forbidden. */
export function ifPossible<T>(work: () => T): T | undefined {
  try {
    return work();
  } catch (error) {
    console.warn(error);
  }
}

/** All that pages have left. */
export async function readLog(): Promise<Sealed[]> {
  const copies = await durable.list();
  const read = (name: string) => [name, localStorage.getItem(name) ?? ""] as const;
  const all = [...copies, ...(ifPossible(() => names().map(read)) ?? [])];
  // One tab's records of two logs may share a name, but never their bytes.
  const numbers = new Map(all.map(([name, hex]) => [hex, Number(name.split("/").at(-1))]));
  return [...numbers].map(([hex, number]) => ({ number, hex }));
}

/** Whether the vault has had this record's words, as of the worker's last start. */
export const wasTaken = (place: Place) => isReceipted(receipts, place);

/** The worker has taken all that was left. */
export function restartLog(fresh: Ratchet, latest: Receipts) {
  [ratchet, receipts] = [fresh, latest];
  copied.clear();
  void durable.clear();
  ifPossible(() => names().forEach((name) => localStorage.removeItem(name)));
}

/** Logs a call if it holds words, and returns its record's place. */
export function log(name: keyof Calls, args: object): Place | undefined {
  const [logged, current] = [wordsOf(name, args), ratchet];
  if (!logged || !current) return;
  ratchet = advance(current, current.number + 1);
  const [{ number }, hex] = [current, seal(current, logged)];
  ifPossible(() => localStorage.setItem(nameOf(number), hex));
  // Typing is logged too often for a sync each time, and stays in sight until it is sent.
  if (logged.name !== "draft" && (logged.name !== "correct" || logged.args.done)) {
    copied.add(number);
    void durable.put(nameOf(number), hex);
  }
  return { log: receipts.log, number };
}

/** The worker has saved its words, or has turned them down. */
export function unlog(number: number) {
  ifPossible(() => localStorage.removeItem(nameOf(number)));
  if (copied.delete(number)) void durable.remove(nameOf(number));
}

function wordsOf(name: keyof Calls, args: object): Logged | undefined {
  const { part, key, value } = args as Args<"draft">;
  const { group, text, replaces } = args as Args<"send">;
  // Files are too large, and a failed message is in the history until it is replaced.
  if (part === "tray" || replaces !== undefined) return;
  switch (name) {
    case "draft":
      return { name, part, key, text: new TextDecoder().decode(value ?? undefined) };
    case "send":
    case "sendFiles":
      return { name: "send", group, text };
    case "edit":
    case "correct":
      return { name, args } as Logged;
  }
}
