// What a start does with words that a page logged, and that its worker never saved.

import { openAll, type Sealed } from "../wal";
import type { Store } from "./store";

/**
 * Messages go back in their groups' drafts, as their sender may have been told that they did not go.
 * Edits and corrections are made, as making one twice does no harm. The next save keeps all of it.
 * It returns which records the vault then has.
 */
export async function replay(
  records: Sealed[],
  store: Store,
  call: (name: "edit" | "correct", args: object) => Promise<unknown>,
) {
  const ratchet = await store.savedRatchet();
  /** By group. The first replaces the saved draft, which was an earlier form of it. */
  const unsent = new Map<string, string[]>();
  const encode = (text: string) => (text ? new TextEncoder().encode(text) : null);
  const opened = ratchet ? openAll(ratchet, records) : [];
  for (const logged of opened) {
    if (logged.name === "draft") {
      if (logged.part === "draft") unsent.delete(logged.key);
      store.stageDraft(logged.part, logged.key, encode(logged.text));
    } else if (logged.name === "send") {
      const texts = [...(unsent.get(logged.group) ?? []), logged.text].filter(Boolean);
      unsent.set(logged.group, texts);
      store.stageDraft("draft", logged.group, encode(texts.join("\n")));
    } else await call(logged.name, logged.args);
  }
  return { savedBefore: ratchet?.number, replayed: opened.map((it) => it.number) };
}
