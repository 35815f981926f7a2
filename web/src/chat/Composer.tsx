import { Pencil, Reply, SendHorizontal, Timer, X } from "lucide-react";
import { type KeyboardEvent, useEffect, useLayoutEffect, useRef, useState } from "react";
import { call, useQuery } from "../app/device";
import { hasKeyboard } from "../app/focus";
import { LIFETIMES } from "../app/words";
import type { Group, Message } from "../model";
import { Avatar } from "../parts/Avatar";
import { attempt } from "../parts/Toasts";

/** What the next message does to an earlier one. */
export interface Intent {
  to: "reply" | "edit";
  message: Message;
}

interface Props {
  group: Group;
  intent: Intent | null;
  onIntent: (intent: Intent | null) => void;
  onSent: () => void;
}

const MENTION = /(?<=^|\s)@(\S*)$/;
/** What was typed in each group and not sent, while the app is open. */
const drafts = new Map<string, string>();

export function Composer({ group, intent, onIntent, onSent }: Props) {
  const [text, setText] = useState(drafts.get(group.id) ?? "");
  const box = useRef<HTMLTextAreaElement>(null);
  const editing = intent?.to === "edit";
  useLayoutEffect(() => {
    if (!editing) drafts.set(group.id, text);
    box.current!.style.height = "auto";
    box.current!.style.height = `${box.current!.scrollHeight}px`;
  }, [text]);
  useEffect(() => {
    setText(editing ? (intent.message.text ?? "") : (drafts.get(group.id) ?? ""));
    if (intent || hasKeyboard) box.current!.focus();
  }, [intent]);

  const send = async () => {
    const [words, record] = [{ group: group.id, text: text.trim() }, intent?.message.record];
    if (!words.text) return;
    if (!editing) (drafts.delete(group.id), onSent());
    setText("");
    onIntent(null);
    const sending = editing
      ? call("edit", { ...words, record: record! })
      : call("send", { ...words, replyTo: record });
    if (!(await attempt(sending))) setText((since) => words.text + since);
  };
  const onKeyDown = (event: KeyboardEvent) => {
    if (event.key === "Escape") onIntent(null);
    if (event.key === "Enter" && hasKeyboard && !event.shiftKey && !event.nativeEvent.isComposing) {
      event.preventDefault();
      void send();
    }
  };
  const mention = (person: string) => {
    setText(text.replace(MENTION, () => `@${person} `));
    box.current!.focus();
  };
  const begun = MENTION.exec(text)?.[1];
  const lifetime = LIFETIMES.find(([seconds]) => seconds > 0 && seconds === group.lifetimeS);
  return (
    <footer className="composer">
      {begun !== undefined && <Suggestions group={group} filter={begun} onPick={mention} />}
      {intent && (
        <div className="intent">
          {editing ? <Pencil size={18} /> : <Reply size={18} />}
          <span className="lines">
            <strong>{editing ? "Editing" : `Replying to ${intent.message.from}`}</strong>
            <small>{intent.message.text}</small>
          </span>
          <button className="icon" aria-label="Cancel" onClick={() => onIntent(null)}>
            <X size={18} />
          </button>
        </div>
      )}
      {lifetime && (
        <small className="lifetime">
          <Timer size={14} /> Your messages disappear after {lifetime[1]}
        </small>
      )}
      <div className="entry">
        <textarea
          ref={box}
          rows={1}
          dir="auto"
          aria-label="Message"
          placeholder="Message"
          value={text}
          onChange={({ target }) => setText(target.value)}
          onKeyDown={onKeyDown}
        />
        <button
          className="icon primary"
          aria-label="Send"
          disabled={!text.trim()}
          onPointerDown={(event) => event.preventDefault()}
          onClick={send}
        >
          <SendHorizontal size={20} />
        </button>
      </div>
    </footer>
  );
}

function Suggestions(props: { group: Group; filter: string; onPick: (person: string) => void }) {
  const { group, filter, onPick } = props;
  const list = useQuery("members", { group: group.id, filter, limit: 6 }, group.epoch);
  return (
    <div className="suggestions" role="group" aria-label="Mention">
      {list?.people.map(({ person }) => (
        <button key={person} onClick={() => onPick(person)}>
          <Avatar name={person} kind="small" /> {person}
        </button>
      ))}
    </div>
  );
}
