// Words that the user has typed and the device has not yet taken.

import type { Bytes } from "../model";
import type { Place } from "../wal";
import { byGroup, decode, encode, SAVE_MS } from "./composing";
import { call, Stopped } from "./device";
import { wasTaken } from "./logging";
import { Signal } from "./signal";

const join = (...texts: string[]) => texts.filter(Boolean).join("\n");

/** Words that are out of the box, as they are being sent. */
interface Held {
  text: string;
}

/** Words that were logged, and of which the page never heard again. */
interface Unanswered extends Held {
  place: Place;
  isSent: boolean;
}

class Draft {
  readonly typed = new Signal("");
  private held = new Set<Held>();
  /** What has come back to the box since the user last typed, so that more can follow it. */
  private returned = "";
  private saved = "";
  private unanswered: Unanswered[] = [];
  private timer?: number;

  constructor(private group: string) {}

  type(text: string) {
    this.returned = "";
    this.typed.set(text);
    this.saveSoon();
  }

  /** Empties the box. The vault keeps its words until the save that queues them. */
  hold(held: Held) {
    if (!this.isSaved()) this.save();
    this.held.add(held);
    this.type("");
  }

  /** The device has them now, and has cleared the vault's draft. */
  release(held: Held) {
    this.held.delete(held);
    this.saved = "";
    this.save();
  }

  /** Puts them in the box. */
  giveBack(held: Held) {
    this.held.delete(held);
    const since = this.typed.get().slice(this.returned ? this.returned.length + 1 : 0);
    this.returned = join(this.returned, held.text);
    this.typed.set(join(this.returned, since));
    this.save();
  }

  /** Takes the error of each call that held words. */
  noteFailure(error: unknown, text: string, isSent: boolean) {
    const place = error instanceof Stopped && error.place;
    if (place) this.unanswered.push({ text, place, isSent });
  }

  /** The other is saved first, so that a kill in between loses nothing. */
  moveTo(other: Draft) {
    const text = this.typed.get();
    if (!text) return;
    other.giveBack({ text });
    this.type("");
    this.save();
  }

  restore(all: Record<string, Bytes>) {
    this.forgetTaken();
    const [saved, typed] = [decode(all[this.group]), this.typed.get()];
    const isNews = saved !== this.saved && !typed.includes(saved);
    const isStale = this.whole().trim() === this.saved.trim();
    const text = isStale ? saved : join(isNews ? saved : "", typed);
    this.saved = saved;
    this.type(text);
  }

  isSaved = () => this.whole() === this.saved;

  save = () => {
    clearTimeout(this.timer);
    this.timer = undefined;
    // That would put back words that may just have been sent.
    if (this.held.size > 0) return;
    const text = this.whole();
    call("draft", { part: "draft", key: this.group, value: encode(text) }).then(
      () => (this.saved = text),
      (error) => (console.warn(error), this.noteFailure(error, text, false)),
    );
  };

  /** What the vault has had is in its draft, or has been sent or discarded since, perhaps by another tab. */
  private forgetTaken() {
    const taken = this.unanswered.splice(0).filter((it) => wasTaken(it.place));
    for (const { text, isSent } of taken.sort((one, two) => one.place.number - two.place.number)) {
      this.saved = isSent ? "" : text;
      if (!isSent || !text) continue;
      const lines = `\n${this.typed.get()}\n`.replace(`\n${text}\n`, "\n");
      this.typed.set(lines.slice(1, -1));
    }
  }

  private saveSoon() {
    this.timer ??= window.setTimeout(this.save, SAVE_MS);
  }

  private whole() {
    return join(...[...this.held].map((it) => it.text), this.typed.get());
  }
}

export const drafts = byGroup("draft", (group) => new Draft(group));
