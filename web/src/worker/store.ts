// A device's pairs, history, notes, drafts and files, as values in the vault.
//
// The vault costs far more for each value than for each byte, and a large group's tree is 16,000
// pairs. So neighbours share a page: pairs whose keys differ only at the very end, and the summaries
// of segments whose ids do. A start reads those summaries, and none of the segments.

import { page_key_prefix } from "../../core/core";
import { type Args, type Bytes, DRAFT_PARTS, type Drafts } from "../model";
import { Displaced } from "./seeds";
import type { Vault } from "./vault";

const PAGE_PLACES = 32;
/** A larger value has a page to itself, or each change of a neighbour would write it again. */
const SHARED_BYTES = 16 << 10;
const [PAIRS, LARGE, NOTES, FILE] = ["pairs/", "large/", "notes", "file/"];
const [HEAD, SUMMARIES, SEGMENT] = ["head", "summaries/", "segment/"];
/** The size of each copy of a file, by its name. */
const SIZES = "sizes";
/** The pairs that a start does not read, because the core asks for each when it needs it. */
const ON_DEMAND = "on-demand/";

type Numbered = [id: number, value: Bytes | null];

export type Batch = [
  changes: [key: Bytes, value: Bytes | null][],
  history: [head: Bytes | null, summaries: Numbered[], segments: Numbered[]],
  notes: string,
  files: [position: number, file: Bytes | null][],
];

export interface Saved {
  keys: Bytes[];
  values: Bytes[];
  notes: string;
}

/** Values by their places, which are below `PAGE_PLACES`. */
type Page = Map<number, Bytes>;
type Edit = [page: string, place: number, value: Bytes | null];

export class Store {
  private notes = "";
  /** The pages that the last batch changed, as the next is likely to change them too. */
  private recent = new Map<string, Page>();
  private sizes = new Map<string, number>();
  private unkept = new Set<number>();

  constructor(private vault: Vault) {}

  async load(): Promise<Saved | null> {
    const [pairs, large] = await Promise.all([PAIRS, LARGE].map((it) => this.vault.list(it)));
    if (pairs.length === 0) return null;
    this.notes = new TextDecoder().decode((await this.vault.read(NOTES))!);
    const saved: Saved = { keys: [], values: [], notes: this.notes };
    for (const [name, page] of [...pairs, ...large]) {
      for (const [place, value] of decode(page)) {
        const key = Uint8Array.from(name.slice(name.indexOf("/") + 1), (it) => it.charCodeAt(0));
        key[key.length - 1] += place;
        saved.keys.push(key);
        saved.values.push(value);
      }
    }
    await this.loadSizes();
    return saved;
  }

  copiesBytes = () => [...this.sizes.values()].reduce((sum, it) => sum + it, 0);

  /** Release 0.1.0 noted no sizes, so its copies are measured once. */
  private async loadSizes() {
    const saved = await this.vault.read(SIZES);
    const noted = new Map<string, number>(saved && JSON.parse(new TextDecoder().decode(saved)));
    const measure = (name: string) =>
      this.vault.read(name).then(
        (it) => it!.length,
        () => 0,
      );
    const names = this.vault.names(FILE);
    for (const name of names) this.sizes.set(name, noted.get(name) ?? (await measure(name)));
    if (names.every((name) => noted.has(name))) return;
    await this.vault.save(new Map([[SIZES, encodeSizes(this.sizes)]])).catch(console.warn);
  }

  /** All of the history but its segments, unless it has never had an entry. */
  async outline(): Promise<[head: Bytes, summaries: Bytes[]] | null> {
    const [head, pages] = await Promise.all([this.vault.read(HEAD), this.vault.list(SUMMARIES)]);
    return head && [head, pages.flatMap(([, page]) => [...decode(page).values()])];
  }

  /** The value of a pair that `load` leaves out. */
  async value(key: Uint8Array): Promise<Bytes | undefined> {
    return decode(await this.vault.read(ON_DEMAND + String.fromCharCode(...key))).get(0);
  }

  async segment(id: number): Promise<Bytes> {
    const segment = await this.vault.read(numbered(SEGMENT, id));
    if (!segment) throw new Error("this device’s saved state is damaged");
    return segment;
  }

  async save([pairs, [head, summaries, segments], notes, files]: Batch): Promise<void> {
    const edits = [...pairs.flatMap((pair) => this.pairEdits(pair)), ...summaries.map(summaryEdit)];
    const real = edits.filter(([name, , value]) => value || this.vault.has(name));
    const names = [...new Set(real.map(([name]) => name))];
    const open = async (name: string) =>
      [name, this.recent.get(name) ?? decode(await this.vault.read(name))] as const;
    const pages = new Map(await Promise.all(names.map(open)));
    for (const [name, place, value] of edits) {
      if (value) pages.get(name)!.set(place, value);
      else pages.get(name)?.delete(place);
    }
    const changes = new Map(names.map((name) => [name, encode(pages.get(name)!)]));
    if (head) changes.set(HEAD, head);
    for (const [id, segment] of segments) changes.set(numbered(SEGMENT, id), segment);
    const copies = [...new Map(files)];
    for (const [position, file] of copies) if (!file) changes.set(numbered(FILE, position), null);
    if (notes !== this.notes) changes.set(NOTES, new TextEncoder().encode(notes));
    await this.vault.save(changes);
    this.notes = notes;
    for (const [name, value] of changes) if (!value) this.sizes.delete(name);
    if (pages.size > 0) this.recent = pages;
    for (const [position, file] of copies) if (file) await this.keep(position, file);
  }

  /** The device can do without a copy, so one that does not fit fails alone. */
  private async keep(position: number, file: Bytes) {
    this.unkept.delete(position);
    const name = numbered(FILE, position);
    const sizes = new Map(this.sizes).set(name, file.length);
    try {
      await this.vault.save(new Map([[name, file]]).set(SIZES, encodeSizes(sizes)));
      this.sizes = sizes;
    } catch (error) {
      if (error instanceof Displaced) throw error;
      this.unkept.add(position);
    }
  }

  /** Whether the latest copy for this position could not be saved. It says so once. */
  takeFailure = (position: number) => this.unkept.delete(position);

  async drafts(): Promise<Drafts> {
    const read = async (part: string) => {
      const values = await this.vault.list(`${part}/`);
      return [
        part,
        Object.fromEntries(values.map(([name, it]) => [name.slice(part.length + 1), it])),
      ];
    };
    return Object.fromEntries(await Promise.all(DRAFT_PARTS.map(read)));
  }

  async saveDraft({ part, key, value }: Args<"draft">): Promise<void> {
    const name = `${part}/${key}`;
    if (value || this.vault.has(name)) await this.vault.save(new Map([[name, value]]));
  }

  /** The file of the message at a position, if it is here. */
  file(position: number): Promise<Bytes | null> {
    return this.vault.read(numbered(FILE, position));
  }

  private pairEdits([key, value]: Batch[0][0]): Edit[] {
    if (key[0] === page_key_prefix()) return [[ON_DEMAND + String.fromCharCode(...key), 0, value]];
    const [start, last] = [String.fromCharCode(...key.subarray(0, -1)), key[key.length - 1]];
    const place = last % PAGE_PLACES;
    const shared = PAIRS + start + String.fromCharCode(last - place);
    const own = LARGE + start + String.fromCharCode(last);
    const large = value !== null && value.length > SHARED_BYTES;
    return [
      [shared, place, large ? null : value],
      [own, 0, large ? value : null],
    ];
  }
}

const encodeSizes = (sizes: Map<string, number>) =>
  new TextEncoder().encode(JSON.stringify([...sizes]));

/** Names sort as their numbers do. */
const numbered = (start: string, number: number) => start + String(number).padStart(12, "0");

function summaryEdit([id, summary]: Numbered): Edit {
  const place = id % PAGE_PLACES;
  return [numbered(SUMMARIES, id - place), place, summary];
}

/** Each value follows its place, in one byte, and its length, in four. */
function encode(page: Page): Bytes | null {
  const bytes = new Uint8Array([...page.values()].reduce((sum, it) => sum + 5 + it.length, 0));
  const view = new DataView(bytes.buffer);
  let at = 0;
  for (const [place, value] of page) {
    view.setUint8(at, place);
    view.setUint32(at + 1, value.length);
    bytes.set(value, at + 5);
    at += 5 + value.length;
  }
  return page.size > 0 ? bytes : null;
}

function decode(bytes: Bytes | null): Page {
  const page: Page = new Map();
  if (!bytes) return page;
  const view = new DataView(bytes.buffer);
  for (let at = 0, end; at < bytes.length; at = end) {
    end = at + 5 + view.getUint32(at + 1);
    page.set(view.getUint8(at), bytes.subarray(at + 5, end));
  }
  return page;
}
