// The reply or edit that the user has begun in each group.
//
// The vault holds the message's position, and no copy of it. But an edit begins as a copy, so it
// goes when its message does, and an edit of a disappearing message is never saved.

import { byGroup, decode, encode, SAVE_MS } from "../app/composing";
import { call } from "../app/device";
import { drafts } from "../app/drafts";
import { Signal } from "../app/signal";
import type { Bytes, Message } from "../model";
import { toast } from "../parts/Toasts";

const DROPPED = "Your edit of a disappearing message was not sent, and is not kept.";
const DELETED = "Your edit was not sent, and is not kept, as its message was deleted.";

type Subject = Pick<
  Message,
  "position" | "record" | "from" | "text" | "file" | "deleted" | "expiresMs"
>;

/** All that a reply keeps of a message that has been deleted or has disappeared. */
const gone = (position: number, record: number | null): Subject => ({
  position,
  record,
  from: "",
  text: null,
  file: null,
  deleted: true,
  expiresMs: null,
});

/** What the next message does to an earlier one. */
export interface Intent {
  to: "reply" | "edit";
  message: Subject;
  /** An edit's words, once the user has changed them. */
  text?: string;
}

const isFleeting = (intent: Intent) => intent.to === "edit" && Boolean(intent.message.expiresMs);

class OpenIntent {
  readonly current = new Signal<Intent | null>(null);
  /** One that has left the composer, and that the device has yet to take. */
  private sending: Intent | null = null;
  private saved = "";
  private timer?: number;

  constructor(private group: string) {}

  /** Begins another, or none. The words of an unfinished edit go to the box. */
  replace(intent: Intent | null) {
    this.salvage(this.current.get());
    this.set(intent);
  }

  cancel = () => this.set(null);

  type(text: string) {
    this.current.set({ ...this.current.get()!, text });
    this.timer ??= window.setTimeout(this.save, SAVE_MS);
  }

  /** Ends it, but brings it back unless the device takes what was written. */
  async send(isTaken: Promise<boolean>) {
    const intent = this.current.get();
    if (!intent) return;
    this.sending = intent;
    this.current.set(null);
    if (!(await isTaken)) {
      if (this.current.get()) this.salvage(intent);
      else this.current.set(intent);
    }
    if (this.sending === intent) this.sending = null;
    this.save();
  }

  /** Keeps up with its message. If that has gone, an edit ends, and a reply stays one. */
  async review() {
    const position = this.current.get()?.message.position;
    if (position === undefined) return;
    const message = await findMessage(this.group, position);
    const intent = this.current.get();
    if (intent?.message.position !== position) return;
    if (message || intent.to === "reply") {
      return this.current.set({
        ...intent,
        message: message ?? gone(position, intent.message.record),
      });
    }
    if (intent.text !== undefined) toast(isFleeting(intent) ? DROPPED : DELETED);
    this.cancel();
  }

  restore(all: Record<string, Bytes>) {
    const saved = decode(all[this.group]);
    if (!this.isSaved()) return this.save();
    if (saved === this.saved) return;
    this.saved = "";
    this.current.set(null);
    if (!saved) return;
    const { to, position, record, text } = JSON.parse(saved);
    findMessage(this.group, position).then((found) => {
      const message = found ?? (to === "reply" && record ? gone(position, record) : null);
      if (!message && text !== undefined) toast(DELETED);
      this.replace(message && { to, message, text });
    }, console.warn);
  }

  isSaved() {
    const intent = this.current.get() ?? this.sending;
    return this.encoded() === this.saved && !(intent?.text !== undefined && isFleeting(intent));
  }

  save = () => {
    clearTimeout(this.timer);
    this.timer = undefined;
    // That would put back one that may just have been sent.
    if (this.sending && !this.current.get()) return;
    const json = this.encoded();
    const saving = call("draft", { part: "intent", key: this.group, value: encode(json) });
    saving.then(() => (this.saved = json), console.warn);
  };

  private set(intent: Intent | null) {
    if (intent === this.current.get()) return;
    this.current.set(intent);
    this.save();
  }

  private salvage(intent: Intent | null) {
    if (intent?.text === undefined) return;
    if (isFleeting(intent)) toast(DROPPED);
    else drafts.of(this.group).giveBack({ text: intent.text });
  }

  private encoded() {
    const intent = this.current.get() ?? this.sending;
    if (!intent || isFleeting(intent)) return "";
    const { position, record } = intent.message;
    return JSON.stringify({ to: intent.to, position, record, text: intent.text });
  }
}

export const intents = byGroup("intent", (group) => new OpenIntent(group));

/** The message at a position, unless it has been deleted or has disappeared. */
export async function findMessage(group: string, position: number): Promise<Message | null> {
  const { rows } = await call("timeline", { group, around: position });
  const row = rows.find((it) => it.position === position);
  return row?.kind === "message" && !row.deleted ? row : null;
}
