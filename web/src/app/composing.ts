// What the user is writing in each group is kept in the vault, so that it outlasts a reload, and in
// the page, so that it outlasts a worker that cannot save. This is what its parts have in common.

import type { Bytes, DraftPart } from "../model";
import { savedDrafts, standing } from "./device";
import { Signal } from "./signal";

/** The longest that typing goes unsaved. */
export const SAVE_MS = 500;

interface Part {
  /** Takes what the vault holds at a start. Another tab may have changed that. */
  restore(saved: Record<string, Bytes>): void;
  isSaved(): boolean;
  /** If this fails the page still has everything, and leaving it asks first. */
  save(): void;
}

/** Goes up whenever this tab or another finds that the browser holds no device. */
export const erasures = new Signal(0);
const tabs = new BroadcastChannel("hawser-erased");
const forget = () => erasures.set(erasures.get() + 1);
tabs.onmessage = forget;
standing.subscribe(() => standing.get().is === "empty" && (forget(), tabs.postMessage(null)));

export const encode = (text: string) => (text ? new TextEncoder().encode(text) : null);
export const decode = (bytes?: Bytes) => new TextDecoder().decode(bytes);

/** One part of every group's draft. */
export function byGroup<T extends Part>(name: DraftPart, make: (group: string) => T) {
  const parts = new Map<string, T>();
  const of = (group: string) => {
    if (!parts.has(group)) parts.set(group, make(group));
    return parts.get(group)!;
  };
  const all = () => [...parts.values()];
  const unsaved = () => all().filter((it) => !it.isSaved());
  savedDrafts.subscribe(() => {
    const saved = savedDrafts.get()[name];
    for (const key of Object.keys(saved)) of(key.split("/")[0]);
    for (const part of all()) part.restore(saved);
  });
  erasures.subscribe(() => parts.clear());
  document.addEventListener("visibilitychange", () => unsaved().forEach((it) => it.save()));
  addEventListener("beforeunload", (event) => {
    for (const part of unsaved()) (part.save(), event.preventDefault());
  });
  return { of, all, unsaved, groups: () => [...parts.keys()] };
}
