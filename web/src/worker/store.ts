// A device's pairs, history, notes, drafts and files, as values in the vault.
//
// The vault costs far more for each value than for each byte, and a large group's tree is 16,000
// pairs. So neighbours share a page: pairs whose keys differ only at the very end, and the summaries
// of segments whose ids do. A start reads those summaries, and none of the segments.

import { page_key_prefix } from "../../core/core";
import { type Bytes, DRAFT_PARTS, type DraftPart, type Drafts } from "../model";
import { advance, newRatchet, nextReceipts, type Ratchet, type Receipts } from "../wal";
import { Displaced } from "./seeds";
import type { Vault } from "./vault";

const PAGE_PLACES = 32;
/** A larger value has a page to itself, or each change of a neighbour would write it again. */
const SHARED_BYTES = 16 << 10;
/**
 * Each sender has a counter and a ratchet no larger than this, and a backlog changes hundreds at once.
 * So those of one kind and group, which the first bytes of a key give, are spread over a few pages.
 */
const [SMALL_BYTES, KIND_BYTES, SMALL_PAGES] = [48, 18, 16];
const [SMALL, PAIRS, LARGE, NOTES, FILE] = ["small/", "pairs/", "large/", "notes", "file/"];
const [HEAD, SUMMARIES, SEGMENT] = ["head", "summaries/", "segment/"];
/** The size of each copy of a file, by its name. */
const SIZES = "sizes";
/** The ratchet of the write-ahead log, and the receipts of the earlier ones. */
const [RATCHET, RECEIPTS] = ["wal", "receipts"];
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

/** Values by their places: one character below `PAGE_PLACES`, or in a page of small pairs, a key's end. */
type Page = Map<string, Bytes>;
type Edit = [page: string, place: string, value: Bytes | null];

const text = (...bytes: number[]) => String.fromCharCode(...bytes);
const bytesOf = (text: string) => Uint8Array.from(text, (it) => it.charCodeAt(0));

export class Store {
  /** Changes to drafts and the ratchet, which go in the same transaction as the next batch. */
  private staged = new Map<string, Bytes | null>();
  private ratchet = newRatchet();
  private notes = "";
  /** The pages that the last batch changed, as the next is likely to change them too. */
  private recent = new Map<string, Page>();
  private sizes = new Map<string, number>();
  private unkept = new Set<number>();

  constructor(private vault: Vault) {}

  async load(): Promise<Saved | null> {
    const pages = (
      await Promise.all([SMALL, PAIRS, LARGE].map((it) => this.vault.list(it)))
    ).flat();
    if (pages.length === 0) return null;
    this.notes = new TextDecoder().decode((await this.vault.read(NOTES))!);
    const saved: Saved = { keys: [], values: [], notes: this.notes };
    for (const [name, page] of pages) {
      const start = name.slice(name.indexOf("/") + 1, -1);
      for (const [place, value] of decode(name, page)) {
        const end = name.startsWith(SMALL)
          ? place
          : text(name.charCodeAt(name.length - 1) + place.charCodeAt(0));
        saved.keys.push(bytesOf(start + end));
        saved.values.push(value);
      }
    }
    await this.loadSizes();
    return saved;
  }

  /** The position and then the size of each copy, in the order in which they were made. */
  copies = () =>
    Float64Array.from(
      [...this.sizes].flatMap(([name, size]) => [Number(name.slice(FILE.length)), size]),
    );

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
    this.sizes = new Map([...noted].filter(([name]) => this.vault.has(name)));
    for (const name of names) if (!noted.has(name)) this.sizes.set(name, await measure(name));
    if (names.every((name) => noted.has(name))) return;
    await this.vault.save(new Map([[SIZES, encodeSizes(this.sizes)]])).catch(console.warn);
  }

  /** All of the history but its segments, unless it has never had an entry. */
  async outline(): Promise<[head: Bytes, summaries: Bytes[]] | null> {
    const [head, pages] = await Promise.all([this.vault.read(HEAD), this.vault.list(SUMMARIES)]);
    return head && [head, pages.flatMap(([name, page]) => [...decode(name, page).values()])];
  }

  /** The value of a pair that `load` leaves out. */
  async value(key: Uint8Array): Promise<Bytes | undefined> {
    const name = ON_DEMAND + text(...key);
    return decode(name, await this.vault.read(name)).get(text(0));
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
      [name, this.recent.get(name) ?? decode(name, await this.vault.read(name))] as const;
    const pages = new Map(await Promise.all(names.map(open)));
    const changed = new Set<string>();
    for (const [name, place, value] of edits) {
      if (value ? pages.get(name)!.set(place, value) : pages.get(name)?.delete(place))
        changed.add(name);
    }
    const changes = new Map([...changed].map((name) => [name, encode(name, pages.get(name)!)]));
    if (head) changes.set(HEAD, head);
    for (const [id, segment] of segments) changes.set(numbered(SEGMENT, id), segment);
    const copies = [...new Map(files)];
    for (const [position, file] of copies) if (!file) changes.set(numbered(FILE, position), null);
    if (notes !== this.notes) changes.set(NOTES, new TextEncoder().encode(notes));
    await this.saveWithStaged(changes);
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

  /** A sent draft goes as its message is queued, so that one of them is always there. */
  stageDraft(part: DraftPart, key: string, value: Bytes | null) {
    this.staged.set(`${part}/${key}`, value);
  }

  /** The ratchet as the last run left it. */
  async savedRatchet(): Promise<Ratchet | null> {
    const saved = await this.vault.read(RATCHET);
    return saved && JSON.parse(new TextDecoder().decode(saved));
  }

  /** The next save ends the log up to this record. With none, it ends all of it, and begins another. */
  stageRatchet(taken?: number): Ratchet {
    this.ratchet = taken === undefined ? newRatchet() : advance(this.ratchet, taken + 1);
    this.staged.set(RATCHET, new TextEncoder().encode(JSON.stringify(this.ratchet)));
    return this.ratchet;
  }

  /** The next save notes which records of the last log have been taken. */
  async stageReceipts(savedBefore?: number, replayed?: number[]): Promise<Receipts> {
    const saved = await this.vault.read(RECEIPTS);
    const last = saved && JSON.parse(new TextDecoder().decode(saved));
    const receipts = nextReceipts(last, savedBefore, replayed);
    this.staged.set(RECEIPTS, new TextEncoder().encode(JSON.stringify(receipts)));
    return receipts;
  }

  /** The device must have no batch left to save, or a draft could go before its message is queued. */
  saveStaged = () => this.saveWithStaged(new Map());

  private async saveWithStaged(changes: Map<string, Bytes | null>) {
    const staged = [...this.staged].filter(([name, value]) => value || this.vault.has(name));
    this.staged.clear();
    if (changes.size + staged.length > 0) await this.vault.save(new Map([...changes, ...staged]));
  }

  /** The file of the message at a position, if it is here. */
  file(position: number): Promise<Bytes | null> {
    return this.vault.read(numbered(FILE, position));
  }

  private pairEdits([key, value]: Batch[0][0]): Edit[] {
    const [whole, last, size] = [text(...key), key[key.length - 1], value?.length ?? 0];
    if (key[0] === page_key_prefix()) return [[ON_DEMAND + whole, text(0), value]];
    const place = last % PAGE_PLACES;
    const homes = [
      [SMALL + whole.slice(0, KIND_BYTES) + text(last % SMALL_PAGES), whole.slice(KIND_BYTES)],
      [PAIRS + whole.slice(0, -1) + text(last - place), text(place)],
      [LARGE + whole, text(0)],
    ];
    const home = Number(size > SMALL_BYTES) + Number(size > SHARED_BYTES);
    return homes.map(([page, place], index) => [page, place, index === home ? value : null]);
  }
}

const encodeSizes = (sizes: Map<string, number>) =>
  new TextEncoder().encode(JSON.stringify([...sizes]));

/** Names sort as their numbers do. */
const numbered = (start: string, number: number) => start + String(number).padStart(12, "0");

function summaryEdit([id, summary]: Numbered): Edit {
  const place = id % PAGE_PLACES;
  return [numbered(SUMMARIES, id - place), text(place), summary];
}

/** Each value follows its place and its length, in four bytes. A small pair's place has a length too. */
function encode(name: string, page: Page): Bytes | null {
  const prefix = Number(name.startsWith(SMALL));
  const bytes = new Uint8Array(
    [...page].reduce((sum, [place, it]) => sum + prefix + place.length + 4 + it.length, 0),
  );
  const view = new DataView(bytes.buffer);
  let at = 0;
  for (const [place, value] of page) {
    if (prefix) bytes[at++] = place.length;
    for (let n = 0; n < place.length; n++) bytes[at++] = place.charCodeAt(n);
    view.setUint32(at, value.length);
    bytes.set(value, at + 4);
    at += 4 + value.length;
  }
  return page.size > 0 ? bytes : null;
}

function decode(name: string, bytes: Bytes | null): Page {
  const page: Page = new Map();
  if (!bytes) return page;
  const view = new DataView(bytes.buffer);
  for (let at = 0, end; at < bytes.length; at = end) {
    const length = name.startsWith(SMALL) ? bytes[at++] : 1;
    const place = text(...bytes.subarray(at, (at += length)));
    end = at + 4 + view.getUint32(at);
    page.set(place, bytes.subarray(at + 4, end));
  }
  return page;
}
