import { Pencil, Reply, SendHorizontal, Timer, X } from "lucide-react";
import { type KeyboardEvent, useEffect, useLayoutEffect, useRef } from "react";
import { call, useQuery } from "../app/device";
import { drafts } from "../app/drafts";
import { hasKeyboard } from "../app/focus";
import { useNames } from "../app/names";
import { useSignal } from "../app/signal";
import { DOUBLE_TAP_MS } from "../app/taps";
import { gist, LIFETIMES } from "../app/words";
import { Attach, Tray, useDrops } from "../files/Tray";
import { type Attached, trays } from "../files/trays";
import type { Args, Group } from "../model";
import { Avatar } from "../parts/Avatar";
import { Name } from "../parts/Name";
import { Deliberate } from "../parts/Sheet";
import { attempt } from "../parts/Toasts";
import { intents } from "./intents";

const MENTION = /(?<![\p{Cased}\p{N}/._-])[@＠]([^\s@＠]*)$/u;
/** How many people are suggested, and how many have their names fetched so that typing finds them. */
const [SUGGESTED, NAMED] = [6, 50];
let turn = Promise.resolve(true);

/** What is sent next must not overtake a file that is still being read. */
const inTurn = (send: () => Promise<boolean>) => (turn = turn.then(send));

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
  }, [intent?.message]);

  const files = editing ? [] : attached;
  const ready = Boolean(text.trim() || files.length > 0) && !preparing;
  const send = () => {
    if (!ready) return;
    const [words, record] = [{ group: group.id, text: text.trim() }, intent?.message.record];
    if (editing)
      return open.send(inTurn(() => attempt(call("edit", { ...words, record: record! }))));
    const [held, left] = [{ text: words.text }, tray.take()];
    draft.hold(held);
    draft.type("");
    onSent();
    const sending = inTurn(async () => {
      const isTaken =
        (await attempt(post({ ...words, replyTo: record }, left))) || left.length < files.length;
      if (isTaken) draft.release(held);
      else draft.giveBack(held);
      tray.giveBack(left);
      return isTaken;
    });
    return open.send(sending);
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

/** The words go with the first file, if there is one. Each file leaves the list once it is queued. */
async function post(words: Args<"send">, files: Attached[]) {
  if (files.length === 0) return call("send", words);
  for (; files.length > 0; files.shift()) {
    const { content, photo, name, mediaType } = files[0];
    const bytes = new Uint8Array(await content.arrayBuffer());
    await call("sendFile", { ...words, name, mediaType, ...photo, content: bytes });
    void trays.of(words.group).remove(files[0]);
    words = { group: words.group, text: "" };
  }
}

function Suggestions(props: { group: Group; filter: string; onPick: (person: string) => void }) {
  const { group, filter, onPick } = props;
  const list = useQuery("members", { group: group.id, filter, limit: NAMED }, group.epoch);
  const names = useNames(list?.people.map((it) => it.person));
  return (
    <div className="suggestions" role="group" aria-label="Mention">
      {list?.people.slice(0, SUGGESTED).map(({ person }) => (
        <button key={person} onClick={() => onPick(person)}>
          <Avatar name={person} kind="small" /> <Name person={person} name={names.get(person)} />
        </button>
      ))}
    </div>
  );
}
