// A device's pairs, timeline, notes and files, as values in the vault.
//
// Entries are sealed a page at a time, as opening each of 50,000 alone would take seconds.

import type { Bytes } from "../model";
import type { Vault } from "./vault";

const PAGE_ENTRIES = 32;
const [PAIR, PAGE, NOTES, FILE] = ["pair/", "page/", "notes", "file/"];

/** Names sort as their numbers do, and none is the start of another. */
const numbered = (start: string, number: number) => start + String(number).padStart(12, "0");

export type Batch = [
  changes: [key: Bytes, value: Bytes | null][],
  entries: [position: number, entry: Bytes][],
  notes: string,
  files: [position: number, file: Bytes | null][],
];

export interface Saved {
  keys: Bytes[];
  values: Bytes[];
  entries: Bytes[];
  notes: string;
}

export class Store {
  private notes = "";
  /** The pages that the last entries went into, as the next are likely to go there too. */
  private recent = new Map<string, Bytes[]>();
  private newest = 0;

  constructor(private vault: Vault) {}

  async load(): Promise<Saved | null> {
    const [pairs, pages, notes] = await Promise.all(
      [PAIR, PAGE, NOTES].map((start) => this.vault.read(start)),
    );
    if (pairs.length === 0) return null;
    const entries = pages.flatMap(([, page]) => split(page));
    [this.notes, this.newest] = [new TextDecoder().decode(notes[0][1]), entries.length];
    return {
      keys: pairs.map(([name]) =>
        Uint8Array.from(name.slice(PAIR.length), (it) => it.charCodeAt(0)),
      ),
      values: pairs.map(([, value]) => value),
      entries,
      notes: this.notes,
    };
  }

  async save([pairs, entries, notes, files]: Batch): Promise<void> {
    const changes = new Map(
      pairs.map(([key, value]) => [PAIR + String.fromCharCode(...key), value]),
    );
    const pages = new Map<string, Bytes[]>();
    for (const [position, entry] of entries) {
      const name = numbered(PAGE, Math.floor((position - 1) / PAGE_ENTRIES));
      const index = (position - 1) % PAGE_ENTRIES;
      if (!pages.has(name))
        pages.set(name, position - index > this.newest ? [] : await this.page(name));
      pages.get(name)![index] = entry;
    }
    pages.forEach((page, name) => changes.set(name, join(page)));
    files.forEach(([position, file]) => changes.set(numbered(FILE, position), file));
    if (notes !== this.notes) changes.set(NOTES, new TextEncoder().encode(notes));
    await this.vault.save(changes);
    this.notes = notes;
    this.newest = entries.reduce((most, [position]) => Math.max(most, position), this.newest);
    if (pages.size > 0) this.recent = pages;
  }

  /** The file of the message at a position, if it is here. */
  async file(position: number): Promise<Bytes | null> {
    return (await this.vault.read(numbered(FILE, position)))[0]?.[1] ?? null;
  }

  private async page(name: string): Promise<Bytes[]> {
    return this.recent.get(name) ?? split((await this.vault.read(name))[0][1]);
  }
}

/** Each entry follows its length. */
function join(entries: Bytes[]): Bytes {
  const page = new Uint8Array(entries.reduce((sum, entry) => sum + 4 + entry.length, 0));
  let at = 0;
  for (const entry of entries) {
    new DataView(page.buffer).setUint32(at, entry.length);
    page.set(entry, at + 4);
    at += 4 + entry.length;
  }
  return page;
}

function split(page: Bytes): Bytes[] {
  const [entries, lengths] = [[] as Bytes[], new DataView(page.buffer)];
  for (let at = 0, end; at < page.length; at = end) {
    end = at + 4 + lengths.getUint32(at);
    entries.push(page.subarray(at + 4, end));
  }
  return entries;
}
