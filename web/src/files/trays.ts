// The files that wait in each group's composer. Each is a value of its own in the vault: a line of
// JSON that describes it, and then its content.

import { byGroup, decode } from "../app/composing";
import { call } from "../app/device";
import { Signal } from "../app/signal";
import type { Bytes } from "../model";
import { attempt } from "../parts/Toasts";
import { type Prepared, prepare } from "./prepare";

export interface Attached extends Prepared {
  /** Its key in the vault. Keys sort in the order of attaching. */
  key: string;
}

let attachedMs = 0;

export class Files {
  readonly shown = new Signal<Attached[]>([]);
  /** How many lists of files are being made ready. */
  readonly preparing = new Signal(0);
  /** The keys that the vault has, and those that are on their way there. */
  private saved = new Set<string>();
  private saving = new Map<string, Promise<unknown>>();

  constructor(private group: string) {}

  async add(list: FileList) {
    this.preparing.set(this.preparing.get() + 1);
    for (const file of [...list]) await attempt(prepare(file).then((it) => this.attach(it)));
    // The write-ahead log holds no files, so none can be sent until the vault has it.
    await Promise.all(this.saving.values());
    this.preparing.set(this.preparing.get() - 1);
  }

  /** Empties the tray. Each file stays in the vault until it is removed or given back. */
  take(): Attached[] {
    const files = [...this.shown.get()];
    this.shown.set([]);
    return files;
  }

  giveBack(files: Attached[]) {
    const since = this.shown.get().filter(({ key }) => !files.some((it) => it.key === key));
    this.shown.set([...files, ...since]);
  }

  async remove({ key }: Attached) {
    this.shown.set(this.shown.get().filter((it) => it.key !== key));
    await this.saving.get(key);
    this.saved.delete(key);
    await call("draft", { part: "tray", key, value: null }).catch(console.warn);
  }

  /** The vault keeps each here until it has it there. */
  async moveTo(other: Files) {
    if (this.shown.get().length === 0) return;
    const files = this.take();
    const keys = files.map((file) => other.attach(file));
    await Promise.all(other.saving.values());
    for (const [n, file] of files.entries()) if (other.saved.has(keys[n])) await this.remove(file);
  }

  restore(all: Record<string, Bytes>) {
    const keys = Object.keys(all).filter((key) => key.startsWith(this.group));
    const unsaved = this.shown.get().filter(({ key }) => !this.saved.has(key) && !all[key]);
    this.saved = new Set(keys);
    this.shown.set([...keys.map((key) => unpack(key, all[key])), ...unsaved]);
    this.save();
  }

  isSaved = () => !this.preparing.get() && this.shown.get().every((it) => this.saved.has(it.key));

  save() {
    for (const { key, ...file } of this.shown.get()) {
      if (this.saved.has(key) || this.saving.has(key)) continue;
      const saving = pack(file)
        .then((value) => call("draft", { part: "tray", key, value }))
        .then(() => this.saved.add(key), console.warn)
        .finally(() => this.saving.delete(key));
      this.saving.set(key, saving);
    }
  }

  private attach(file: Prepared) {
    attachedMs = Math.max(attachedMs + 1, Date.now());
    const key = `${this.group}/${attachedMs}`;
    this.shown.set([...this.shown.get(), { ...file, key }]);
    this.save();
    return key;
  }
}

export const trays = byGroup("tray", (group) => new Files(group));

async function pack({ content, photo, ...about }: Prepared): Promise<Bytes> {
  const line = JSON.stringify({
    ...about,
    photo: photo && { ...photo, thumbnail: [...photo.thumbnail] },
  });
  return new Uint8Array(await new Blob([line, "\n", content]).arrayBuffer());
}

function unpack(key: string, bytes: Bytes): Attached {
  const end = bytes.indexOf("\n".charCodeAt(0));
  const about = JSON.parse(decode(bytes.subarray(0, end)));
  if (about.photo) about.photo.thumbnail = Uint8Array.from(about.photo.thumbnail);
  // Earlier releases did not save this.
  about.mayLocate ??= /^(image|video)\//.test(about.mediaType);
  return { ...about, key, content: new Blob([bytes.subarray(end + 1)], { type: about.mediaType }) };
}
