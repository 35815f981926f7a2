import { Pencil, Reply, SendHorizontal, Timer, X } from "lucide-react";
import { type KeyboardEvent, useEffect, useLayoutEffect, useMemo, useReducer, useRef } from "react";
import { call, useQuery } from "../app/device";
import { draftOf, type Held, useTyped } from "../app/drafts";
import { hasKeyboard } from "../app/focus";
import { gist, LIFETIMES } from "../app/words";
import type { Prepared } from "../files/prepare";
import { Attach, Tray, useTray } from "../files/Tray";
import type { Args, Group, Message } from "../model";
import { Avatar } from "../parts/Avatar";
import { Deliberate } from "../parts/Sheet";
import { attempt, toast } from "../parts/Toasts";

/** What the next message does to an earlier one. */
export interface Intent {
  to: "reply" | "edit";
  message: Message;
  /** Set just before the intent ends, if that is because its message has gone. */
  isGone?: boolean;
}

interface Props {
  group: Group;
  intent: Intent | null;
  onIntent: (intent: Intent | null) => void;
  onSent: () => void;
}

const MENTION = /(?<=^|\s)@(\S*)$/;
const DROPPED = "Your edit of a disappearing message was not sent, and is not kept.";
const DELETED = "Your edit was not sent, and is not kept, as its message was deleted.";
let turn = Promise.resolve();

export function Composer({ group, intent, onIntent, onSent }: Props) {
  const draft = draftOf(group.id);
  const typed = useTyped(draft);
  const editing = intent?.to === "edit";
  // An edit has the box for a while, and leaves the draft as it is.
  const fleeting = editing && Boolean(intent.message.expiresMs);
  const edit = useMemo(() => ({ text: intent?.message.text ?? "", fleeting }), [intent]);
  const giveBack = (held: Held) => void (draft.giveBack(held) && toast(DROPPED));
  const [, redraw] = useReducer((count) => count + 1, 0);
  const text = editing ? edit.text : typed;
  const setText = (text: string) =>
    editing ? ((edit.text = text), draft.hold(edit), redraw()) : draft.type(text);
  const box = useRef<HTMLTextAreaElement>(null);
  const tray = useTray();
  useLayoutEffect(() => {
    box.current!.style.height = "auto";
    box.current!.style.height = `${box.current!.scrollHeight}px`;
  }, [text]);
  useEffect(() => {
    if (intent || hasKeyboard) box.current!.focus();
    return () => {
      // An edit begins as a copy of its message, so a draft of it would undo the deletion.
      if (!intent?.isGone || fleeting) giveBack(edit);
      else if (draft.release(edit)) toast(DELETED);
    };
  }, [intent]);
  const cancel = () => (draft.release(edit), onIntent(null));

  const files = editing ? [] : tray.files;
  const ready = Boolean(text.trim() || files.length > 0) && !tray.preparing;
  const send = async () => {
    if (!ready) return;
    const [words, record] = [{ group: group.id, text: text.trim() }, intent?.message.record];
    const held = { text: words.text, fleeting };
    draft.hold(held);
    if (editing) draft.release(edit);
    else (draft.type(""), tray.setFiles([]), onSent());
    onIntent(null);
    // What is sent next must not overtake a file that is still being read.
    await (turn = turn.then(async () => {
      const left = [...files];
      const sending = editing
        ? call("edit", { ...words, record: record! })
        : post({ ...words, replyTo: record }, left);
      if ((await attempt(sending)) || left.length < files.length) draft.release(held);
      else giveBack(held);
      if (left.length > 0) tray.setFiles((since) => [...left, ...since]);
    }));
  };
  const onKeyDown = (event: KeyboardEvent) => {
    if (event.key === "Escape") cancel();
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
            <small>{gist(intent.message)}</small>
          </span>
          <button className="icon" aria-label="Cancel" onClick={cancel}>
            <X size={18} />
          </button>
        </div>
      )}
      {lifetime && (
        <small className="lifetime">
          <Timer size={14} /> Your messages disappear after {lifetime[1]}
        </small>
      )}
      {!editing && <Tray {...tray} />}
      <div className="entry">
        {!editing && <Attach {...tray} />}
        <textarea
          ref={box}
          rows={1}
          // Otherwise the browser saves what is typed with the tab's state, in the clear.
          autoComplete="off"
          dir="auto"
          aria-label="Message"
          placeholder={files.length > 0 ? "Add a caption" : "Message"}
          value={text}
          onChange={({ target }) => setText(target.value)}
          onKeyDown={onKeyDown}
        />
        <button
          className="icon primary"
          aria-label="Send"
          disabled={!ready}
          onPointerDown={(event) => event.preventDefault()}
          onClick={send}
        >
          <SendHorizontal size={20} />
        </button>
      </div>
    </footer>
  );
}

/** Stands for the box where the user may no longer write, if words were left in it. */
export function Leftover({ group }: { group: string }) {
  const draft = draftOf(group);
  const typed = useTyped(draft);
  if (!typed) return null;
  return (
    <footer className="composer">
      <div className="entry">
        <textarea readOnly autoComplete="off" dir="auto" aria-label="Not sent" value={typed} />
        <Deliberate className="quiet" onClick={() => draft.type("")}>
          Discard
        </Deliberate>
      </div>
    </footer>
  );
}

/** The words go with the first file, if there is one. Each file leaves the list once it is queued. */
async function post(words: Args<"send">, files: Prepared[]) {
  if (files.length === 0) return call("send", words);
  for (; files.length > 0; files.shift()) {
    const { content, photo, ...about } = files[0];
    const bytes = new Uint8Array(await content.arrayBuffer());
    await call("sendFile", { ...words, ...about, ...photo, content: bytes });
    words = { group: words.group, text: "" };
  }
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
