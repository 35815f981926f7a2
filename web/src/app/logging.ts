// The page's end of the write-ahead log, which `../wal.ts` explains.

import type { Args, Calls } from "../model";
import { advance, type Logged, type Ratchet, type Sealed, seal } from "../wal";

const PREFIX = "wal/";
/** A tab that has lost the device may not know yet, and must not overwrite its successor's records. */
const TAB = Math.random().toString(36).slice(2);

let ratchet: Ratchet | undefined;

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
export function readLog(): Sealed[] {
  const read = (name: string) => ({
    number: Number(name.split("/").at(-1)),
    hex: localStorage.getItem(name) ?? "",
  });
  return ifPossible(() => names().map(read)) ?? [];
}

/** The worker has taken all that was left. */
export function restartLog(fresh: Ratchet) {
  ratchet = fresh;
  ifPossible(() => names().forEach((name) => localStorage.removeItem(name)));
}

/** Logs a call if it holds words, and returns its record's number. */
export function log(name: keyof Calls, args: object): number | undefined {
  const [logged, current] = [wordsOf(name, args), ratchet];
  if (!logged || !current) return;
  ratchet = advance(current, current.number + 1);
  ifPossible(() => localStorage.setItem(nameOf(current.number), seal(current, logged)));
  return current.number;
}

/** The worker has saved its words, or has turned them down. */
export function unlog(number: number) {
  ifPossible(() => localStorage.removeItem(nameOf(number)));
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
