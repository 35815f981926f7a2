// The seeds of the store's values, in a file that is overwritten in place.
//
// IndexedDB keeps replaced values on the disk for as long as it likes. But a value cannot be opened
// without its seed, and a seed is in this file just once. A slot that no value uses holds a fresh
// seed, already synced, so a save need not wait for this file before it commits.

const FILE = "seeds";
const SEED_BYTES = 32;
/** The file grows by at least this many slots. */
const SPARES = 128;

/** Another tab has the device now. */
export class Displaced extends Error {}

const random = () => crypto.getRandomValues(new Uint8Array(SEED_BYTES));

export class Seeds {
  /** By slot. The first is the tenure, which fences out other tabs. */
  private seeds = [random()];
  private spare: number[] = [];

  private constructor(private file: FileSystemFileHandle) {}

  /** From now on, no other tab can write the file. */
  static async open(): Promise<Seeds> {
    const folder = await navigator.storage.getDirectory();
    const it = new Seeds(await folder.getFileHandle(FILE, { create: true }));
    await it.use((file) => {
      const bytes = new Uint8Array(file.getSize());
      file.read(bytes, { at: 0 });
      for (let at = SEED_BYTES; at + SEED_BYTES <= bytes.length; at += SEED_BYTES) {
        it.seeds.push(bytes.slice(at, at + SEED_BYTES));
      }
      file.write(it.seeds[0], { at: 0 });
    });
    return it;
  }

  get = (slot: number) => this.seeds[slot];

  /** Destroys every other seed: those of a save that was cut short, or of what it replaced. */
  keepOnly(slots: Set<number>): Promise<void> {
    this.spare = [];
    return this.renew([...this.seeds.keys()].filter((slot) => slot > 0 && !slots.has(slot)));
  }

  /** Slots whose seeds are on the disk, and have sealed nothing. */
  async take(count: number): Promise<number[]> {
    if (count > this.spare.length) {
      const length = count - this.spare.length + SPARES;
      await this.renew(Array.from({ length }, (_, index) => this.seeds.length + index));
    }
    return this.spare.splice(0, count);
  }

  /** Destroys the seeds in these slots, by putting spare ones there. */
  async renew(slots: number[]): Promise<void> {
    if (slots.length === 0) return;
    slots.sort((one, two) => one - two);
    await this.use((file) => {
      const tenure = new Uint8Array(SEED_BYTES);
      file.read(tenure, { at: 0 });
      if (tenure.some((byte, index) => byte !== this.seeds[0][index])) throw new Displaced();
      for (const slot of slots) this.seeds[slot] = random();
      // Each write is a system call, so neighbours share one.
      for (let [first, end] = [0, 1]; first < slots.length; first = end++) {
        while (slots[end] === slots[end - 1] + 1) end++;
        const run = new Uint8Array((end - first) * SEED_BYTES);
        slots.slice(first, end).forEach((slot, n) => run.set(this.seeds[slot], n * SEED_BYTES));
        const written = file.write(run, { at: slots[first] * SEED_BYTES });
        if (written < run.length) throw new DOMException("", "QuotaExceededError");
      }
    });
    this.spare = this.spare.concat(slots);
  }

  /** Access is exclusive, so it is held only for a moment: a tab may be frozen at any time. */
  private async use(work: (file: SyncFile) => void): Promise<void> {
    const file = await access(this.file);
    try {
      work(file);
      file.flush();
    } finally {
      file.close();
    }
  }
}

/** Waits a while for any other tab that has the file open. */
export async function access(file: FileSystemFileHandle): Promise<SyncFile> {
  for (let tries = 200; ; tries--) {
    try {
      return await (file as unknown as Syncable).createSyncAccessHandle();
    } catch (error) {
      const held = ["NoModificationAllowedError", "InvalidStateError"];
      if (!held.includes((error as Error).name) || tries === 0) throw error;
      await new Promise((wake) => setTimeout(wake, 25));
    }
  }
}

// The page's types leave out what only a worker has.
interface Syncable {
  createSyncAccessHandle(): Promise<SyncFile>;
}

interface SyncFile {
  getSize(): number;
  read(into: Uint8Array, where: { at: number }): number;
  write(from: Uint8Array, where: { at: number }): number;
  flush(): void;
  close(): void;
}
