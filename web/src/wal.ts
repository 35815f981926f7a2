// The write-ahead log of the user's words. A busy worker takes a while to save them, and the page may
// die meanwhile. So the page first puts them in `localStorage`, the one store that it can write at once.
//
// That keeps what is removed on the disk, so each record has its own key, from a symmetric ratchet.
// The vault moves its copy of the ratchet past a record in the save that takes the record's words. A
// record can therefore be opened exactly as long as its words are nowhere else.

import { chacha20, chacha20poly1305 } from "@noble/ciphers/chacha.js";
import { bytesToHex, hexToBytes } from "@noble/ciphers/utils.js";
import type { Args, DraftPart } from "./model";

/** A call that holds words. */
export type Logged =
  | { name: "draft"; part: DraftPart; key: string; text: string }
  | { name: "send"; group: string; text: string }
  | { name: "edit"; args: Args<"edit"> }
  | { name: "correct"; args: Args<"correct"> };

export interface Sealed {
  number: number;
  hex: string;
}

/** The number of the next record, and its key in hexadecimal. */
export interface Ratchet {
  number: number;
  key: string;
}

/** Names a record. Each start of the worker begins another log. */
export interface Place {
  log: string;
  number: number;
}

/** What became of a log: its records before `number` were saved, and these were found at the next start. */
interface Receipt extends Place {
  replayed: number[];
}

/** Those of the last few logs. They tell a tab that has lost the device which of its words another has had. */
export interface Receipts {
  /** The log that is being written. */
  log: string;
  earlier: Receipt[];
}

const RECEIPTS = 32;

/** The receipts once a log has ended at this ratchet, and these records of it have been replayed. */
export function nextReceipts(last: Receipts | null, number = 0, replayed: number[] = []): Receipts {
  const earlier = last ? [...last.earlier, { log: last.log, number, replayed }] : [];
  return { log: crypto.randomUUID(), earlier: earlier.slice(-RECEIPTS) };
}

export const isReceipted = ({ earlier }: Receipts, { log, number }: Place) =>
  earlier.some((it) => it.log === log && (number < it.number || it.replayed.includes(number)));

const KEY_BYTES = 32;
/** A key seals one record and makes one key, so the nonces can be fixed. */
const [SEALING, STEPPING] = [0, 1].map((byte) => new Uint8Array(12).fill(byte));

export function newRatchet(): Ratchet {
  return { number: 0, key: bytesToHex(crypto.getRandomValues(new Uint8Array(KEY_BYTES))) };
}

/** The ratchet as it is at a later record. */
export function advance({ number, key }: Ratchet, to: number): Ratchet {
  for (; number < to; number++) {
    key = bytesToHex(chacha20(hexToBytes(key), STEPPING, new Uint8Array(KEY_BYTES)));
  }
  return { number, key };
}

const cipher = ({ key }: Ratchet) => chacha20poly1305(hexToBytes(key), SEALING);

export function seal(ratchet: Ratchet, logged: Logged): string {
  return bytesToHex(cipher(ratchet).encrypt(new TextEncoder().encode(JSON.stringify(logged))));
}

/** The records that have yet to be taken, in order. */
export function openAll(ratchet: Ratchet, records: Sealed[]): (Logged & { number: number })[] {
  const inOrder = records.toSorted((one, two) => one.number - two.number);
  return inOrder.flatMap(({ number, hex }) => {
    ratchet = advance(ratchet, number);
    try {
      const json = new TextDecoder().decode(cipher(ratchet).decrypt(hexToBytes(hex)));
      return { ...JSON.parse(json), number };
    } catch {
      // It has been taken, or is from before the last start.
      return [];
    }
  });
}
