// The workers that check a backlog's signatures. They are started for it, and ended after it.

import type { Bytes } from "../model";

export type Job = [id: number, input: Bytes];

/** The device's own worker cannot keep more busy. */
const MOST = Math.max(1, Math.min(3, (navigator.hardwareConcurrency || 2) - 1));
const IDLE_MS = 2000;

export class Verifiers {
  /** Each one's unfinished jobs. */
  private workers = new Map<Worker, Set<number>>();
  private idle?: ReturnType<typeof setTimeout>;

  constructor(
    private module: WebAssembly.Module,
    /** A job that could not be run has an empty output, and the device then does the work itself. */
    private finish: (id: number, output: Uint8Array) => void,
  ) {}

  start([id, input]: Job) {
    clearTimeout(this.idle);
    let [least] = [...this.workers].sort(([, one], [, other]) => one.size - other.size);
    try {
      if (!least || (least[1].size > 0 && this.workers.size < MOST)) least = this.spawn();
      least[0].postMessage([id, input], [input.buffer]);
      least[1].add(id);
    } catch {
      this.finish(id, new Uint8Array());
    }
  }

  stop() {
    for (const worker of this.workers.keys()) this.end(worker);
  }

  private spawn(): [Worker, Set<number>] {
    const worker = new Worker(new URL("./verifier.ts", import.meta.url), { type: "module" });
    const jobs = new Set<number>();
    worker.postMessage(this.module);
    worker.onerror = (event) => (event.preventDefault(), this.end(worker));
    worker.onmessage = ({ data: [id, output] }) => {
      if (jobs.delete(id)) this.finish(id, output);
      if ([...this.workers.values()].every((it) => it.size === 0))
        this.idle = setTimeout(() => this.stop(), IDLE_MS);
    };
    this.workers.set(worker, jobs);
    return [worker, jobs];
  }

  private end(worker: Worker) {
    worker.terminate();
    for (const id of this.workers.get(worker) ?? []) this.finish(id, new Uint8Array());
    this.workers.delete(worker);
  }
}
