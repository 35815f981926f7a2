// Words that the user has typed and the device has not yet taken. They are kept in the vault, so
// that they outlast a reload, and here, so that they outlast a worker that cannot save.

import { useSyncExternalStore } from "react";
import { call, savedDrafts, standing } from "./device";
import { Signal } from "./signal";

/** The longest that typing goes unsaved. */
const SAVE_MS = 500;

const join = (...texts: string[]) => texts.filter(Boolean).join("\n");

/** Words that are out of the box, as they are being sent or are an edit. */
export interface Held {
  text: string;
  /** Whether they edit a message that is to disappear. A draft would outlast that message. */
  fleeting?: boolean;
}

class Draft {
  readonly typed = new Signal("");
  private held = new Set<Held>();
  /** What has come back to the box since the user last typed, so that more can follow it. */
  private returned = "";
  private saved = "";
  private timer?: number;

  constructor(private group: string) {}

  type(text: string) {
    this.returned = "";
    this.typed.set(text);
    this.saveSoon();
  }

  hold(held: Held) {
    this.held.add(held);
    this.saveSoon();
  }

  /** The device has them now, or the user has given them up. Returns whether they were held. */
  release(held: Held): boolean {
    return this.held.delete(held) && (this.save(), true);
  }

  /** Puts them in the box, unless they have been released. Returns whether they were dropped instead. */
  giveBack(held: Held): boolean {
    if (!this.held.delete(held)) return false;
    if (held.fleeting) return true;
    const since = this.typed.get().slice(this.returned ? this.returned.length + 1 : 0);
    this.returned = join(this.returned, held.text);
    this.typed.set(join(this.returned, since));
    return false;
  }

  /** Takes what the vault holds at a start. Another tab may have changed that. */
  restore(saved: string) {
    const typed = this.typed.get();
    const isNews = saved !== this.saved && !typed.includes(saved);
    const text = this.isSaved() ? saved : join(isNews ? saved : "", typed);
    this.saved = saved;
    this.type(text);
  }

  isSaved = () => this.whole() === this.saved;

  hasFleeting = () => [...this.held].some((it) => it.fleeting);

  save = () => {
    clearTimeout(this.timer);
    this.timer = undefined;
    const text = this.whole();
    // If this fails the words are still here, and leaving the page asks first.
    call("draft", { group: this.group, text }).then(() => (this.saved = text), console.warn);
  };

  private saveSoon() {
    this.timer ??= window.setTimeout(this.save, SAVE_MS);
  }

  private whole() {
    const lasting = [...this.held].filter((it) => !it.fleeting);
    return join(...lasting.map((it) => it.text), this.typed.get());
  }
}

const drafts = new Map<string, Draft>();
const unsaved = () => [...drafts.values()].filter((it) => !it.isSaved());

export function draftOf(group: string): Draft {
  if (!drafts.has(group)) drafts.set(group, new Draft(group));
  return drafts.get(group)!;
}

export const useTyped = ({ typed }: Draft) => useSyncExternalStore(typed.subscribe, typed.get);

savedDrafts.subscribe(() => {
  const saved = savedDrafts.get();
  for (const group of new Set([...drafts.keys(), ...Object.keys(saved)])) {
    draftOf(group).restore(saved[group] ?? "");
  }
});
standing.subscribe(() => standing.get().is === "empty" && drafts.clear());
document.addEventListener("visibilitychange", () => unsaved().forEach((it) => it.save()));
addEventListener("beforeunload", (event) => {
  for (const draft of unsaved()) (draft.save(), event.preventDefault());
  if ([...drafts.values()].some((it) => it.hasFleeting())) event.preventDefault();
});
