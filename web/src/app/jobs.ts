// Backups, restores and exports. The device does one at a time, so they take turns here.

import type { Job } from "../model";
import { Signal } from "./signal";

/** How the jobs ended that nobody was watching, until the user dismisses that. */
export const outcomes = new Signal<{ text: string; isFailure: boolean }[]>([]);

let [begun, ended] = [0, 0];
let last: Promise<unknown> = Promise.resolve();

export const isBusy = () => ended < begun;

/** Runs it once every earlier one has ended. Each of its calls must name the job. */
export function inTurn<T>(run: (job: Job) => Promise<T>): Promise<T> {
  const job = ++begun;
  const running = last.then(() => run({ job })).finally(() => ended++);
  last = running.catch(() => {});
  return running;
}
