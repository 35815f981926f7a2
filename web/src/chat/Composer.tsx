import { Pencil, Reply, SendHorizontal, Timer, X } from "lucide-react";
import { type KeyboardEvent, useEffect, useLayoutEffect, useRef, useState } from "react";
import { call, useQuery } from "../app/device";
import { drafts } from "../app/drafts";
import { hasKeyboard } from "../app/focus";
import { useNames } from "../app/names";
import { useSignal } from "../app/signal";
import { DOUBLE_TAP_MS } from "../app/taps";
import { gist, LIFETIMES } from "../app/words";
import { Attach, Tray, useDrops } from "../files/Tray";
import { trays } from "../files/trays";
import type { Args, Group } from "../model";
import { Avatar } from "../parts/Avatar";
import { Name } from "../parts/Name";
import { Deliberate } from "../parts/Sheet";
import { attempt } from "../parts/Toasts";
import { intents } from "./intents";

/** A mention that is being typed, in the text before the cursor. */
const MENTION = /(?<![\p{Cased}\p{N}/._-])[@＠]([^\s@＠]*)$/u;
/** How many people are suggested, and how many have their names fetched so that typing finds them. */
const [SUGGESTED, NAMED] = [6, 250];

export function Composer({ group, onSent }: { group: Group; onSent: () => void }) {
  const [draft, open, tray] = [drafts.of(group.id), intents.of(group.id), trays.of(group.id)];
  const [typed, intent] = [useSignal(draft.typed), useSignal(open.current)];
  const [attached, preparing] = [useSignal(tray.shown), useSignal(tray.preparing)];
  // An edit has the box for a while, and leaves the draft as it is.
  const editing = intent?.to === "edit";
  const text = editing ? (intent.text ?? intent.message.text!) : typed;
  /** When an edit was sent, and so gave the box back to the draft, unless that has been typed in since. */
  const returnedMs = useRef(-Infinity);
  const setText = (text: string) => {
    returnedMs.current = -Infinity;
    (editing ? open : draft).type(text);
  };
  const box = useRef<HTMLTextAreaElement>(null);
  const [cursor, setCursor] = useState(Infinity);
  /** Where the cursor belongs once a chosen mention is in the box. */
  const landing = useRef<number>(null);
  useLayoutEffect(() => {
    if (landing.current !== null) box.current!.setSelectionRange(landing.current, landing.current);
    landing.current = null;
    setCursor(box.current!.selectionEnd);
  });
  useDrops(tray);
  useLayoutEffect(() => {
    // If its row shrank while the box is measured, the timeline would grow and be scrolled back.
    const row = box.current!.parentElement!;
    row.style.minHeight = `${row.offsetHeight}px`;
    box.current!.style.height = "auto";
    box.current!.style.height = `${box.current!.scrollHeight}px`;
    row.style.minHeight = "";
  }, [text]);
  useEffect(() => {
    if (intent || hasKeyboard) box.current!.focus();
  }, [intent?.to, intent?.message.position]);
  const hasBegun = text !== "" || attached.length > 0;
  useEffect(() => {
    // This only saves time, and the send itself reports whatever is wrong.
    if (hasBegun) call("prepareToSend", { group: group.id }).catch(() => {});
  }, [hasBegun, group.id]);

  const files = editing ? [] : attached;
  const ready =
    Boolean(text.trim() || files.length > 0 || (editing && intent.message.file)) && !preparing;
  const send = () => {
    if (!ready) return;
    const [words, record] = [{ group: group.id, text: text.trim() }, intent?.message.record];
    if (editing && words.text === intent.message.text) return open.cancel();
    if (editing) return open.send(attempt(call("edit", { ...words, record: record! })));
    onSent();
    return open.send(post({ ...words, replyTo: record }));
  };
  const onKeyDown = (event: KeyboardEvent) => {
    if (event.key === "Escape") open.cancel();
    if (event.key === "Enter" && hasKeyboard && !event.shiftKey) {
      event.preventDefault();
      if (event.repeat || performance.now() - returnedMs.current < DOUBLE_TAP_MS) return;
      if (editing) returnedMs.current = performance.now();
      void send();
    }
  };
  const typing = MENTION.exec(text.slice(0, cursor));
  const begun = typing?.[1];
  const mention = (person: string) => {
    const start = typing!.index;
    // The cursor may be inside a mention that is already whole.
    const isWhole = text.startsWith(person, start + 1);
    const end = Math.max(cursor, isWhole ? start + 1 + person.length : 0);
    const head = `${text.slice(0, start)}@${person} `;
    landing.current = head.length;
    setText(head + text.slice(end).replace(/^ /, ""));
    setCursor(head.length);
    box.current!.focus();
  };
  const lifetime = LIFETIMES.find(([seconds]) => seconds > 0 && seconds === group.lifetimeS);
  return (
    <footer className="composer">
      {begun !== undefined && <Suggestions group={group} filter={begun} onPick={mention} />}
      {intent && (
        <div className="intent">
          {editing ? <Pencil size={18} /> : <Reply size={18} />}
          <span className="lines">
            <strong>
              {editing
                ? "Editing"
                : intent.message.deleted
                  ? "Replying to a message that has gone"
                  : `Replying to ${intent.message.from}`}
            </strong>
            <small dir="auto">{gist(intent.message)}</small>
          </span>
          <button className="icon" aria-label="Cancel" onClick={open.cancel}>
            <X size={18} />
          </button>
        </div>
      )}
      {lifetime && (
        <small className="lifetime">
          <Timer size={14} /> Your messages disappear after {lifetime[1]}
        </small>
      )}
      {!editing && <Tray tray={tray} />}
      <div className="entry">
        {!editing && <Attach tray={tray} />}
        <textarea
          ref={box}
          rows={1}
          // Otherwise the browser saves what is typed with the tab's state, in the clear.
          autoComplete="off"
          dir="auto"
          aria-label="Message"
          placeholder={files.length > 0 ? "Add a caption" : "Message"}
          value={text}
          onChange={({ target }) => (setText(target.value), setCursor(target.selectionEnd))}
          onSelect={({ currentTarget }) => setCursor(currentTarget.selectionEnd)}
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

/** Stands for the box where the user may no longer write, if anything was left in it. */
export function Leftover({ group }: { group: string }) {
  const [draft, open, tray] = [drafts.of(group), intents.of(group), trays.of(group)];
  const [typed, intent, files] = [
    useSignal(draft.typed),
    useSignal(open.current),
    useSignal(tray.shown),
  ];
  useEffect(() => open.replace(null), [intent]);
  if (!typed && files.length === 0) return null;
  return (
    <footer className="composer">
      <Tray tray={tray} />
      <div className="entry">
        <textarea readOnly autoComplete="off" dir="auto" aria-label="Not sent" value={typed} />
        <Deliberate
          className="quiet"
          onClick={() => (draft.type(""), files.forEach((it) => tray.remove(it)))}
        >
          Discard
        </Deliberate>
      </div>
    </footer>
  );
}

/** Hands what is in the composer to the device at once, and takes back what that turns down. */
async function post(words: Args<"send">): Promise<boolean> {
  const [draft, tray] = [drafts.of(words.group), trays.of(words.group)];
  const [held, attached] = [{ text: words.text }, tray.take()];
  draft.hold(held);
  const album = attached[0]?.key;
  const files = attached.map(({ photo, mayLocate, ...file }) => ({ ...file, ...photo, album }));
  let taken = 0;
  const send = async () => {
    if (files.length === 0) return call("send", words);
    const answer = await call("sendFiles", { ...words, files });
    taken = answer.taken;
    if (answer.error) throw new Error(`not all of the files were sent: ${answer.error}`);
  };
  const sending = send();
  sending.catch((error) => draft.noteFailure(error, held.text, true));
  const isTaken = (await attempt(sending)) || taken > 0;
  if (isTaken) draft.release(held);
  else draft.giveBack(held);
  attached.slice(0, taken).forEach((file) => tray.remove(file));
  tray.giveBack(attached.slice(taken));
  return isTaken;
}

function Suggestions(props: { group: Group; filter: string; onPick: (person: string) => void }) {
  const { group, filter, onPick } = props;
  // What is typed is part of a message, so the directory is not searched for it.
  const first = useQuery("members", { group: group.id, filter: "", limit: NAMED }, group.epoch);
  const known = useNames(first?.people.map((it) => it.person));
  const again = `${group.epoch} ${known.size}`;
  const list = useQuery("members", { group: group.id, filter, limit: SUGGESTED }, again);
  const names = useNames(list?.people.map((it) => it.person));
  return (
    <div className="suggestions" role="group" aria-label="Mention">
      {list?.people.map(({ person }) => (
        <button key={person} onClick={() => onPick(person)}>
          <Avatar name={person} kind="small" /> <Name person={person} name={names.get(person)} />
        </button>
      ))}
    </div>
  );
}
