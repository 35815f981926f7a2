// What others wrote reaches the page only as text nodes, so it cannot be markup.

import { Check, Clock, Ellipsis, Timer, TriangleAlert } from "lucide-react";
import { type MouseEvent, useId } from "react";
import { call } from "../app/device";
import { notice as wording, time } from "../app/words";
import { Attachment, Cover, thumbnailOf } from "../files/Attachment";
import { download } from "../files/copies";
import type { Failure, Message, Notice, Row } from "../model";
import { Avatar, hue } from "../parts/Avatar";
import { Name } from "../parts/Name";
import { Confirm } from "../parts/Sheet";
import { Shown } from "../parts/Shown";
import { attempt, toast } from "../parts/Toasts";
import { react } from "./Actions";
import { Words } from "./Words";

/** One person's messages this close together are shown as a run. */
const RUN_MS = 5 * 60_000;
const ALARMS: Notice["kind"][] = [
  "removed",
  "failed",
  "partial",
  "unknown",
  "overtaken",
  "undecryptable",
  "gap",
  "delayed",
  "unconfirmed",
  "alarm",
];

interface Props {
  group: string;
  message: Message;
  /** Whether it is the first of a run from its sender. */
  opens: boolean;
  /** Its sender's display name. */
  name?: string;
  posting: boolean;
  /** Absent for a message that is not in the timeline yet. */
  onChoose?: (message: Message) => void;
  onJump: (position: number) => void;
}

export function Bubble({ group, message, opens, name, posting, onChoose, onJump }: Props) {
  const { from, mine, text, quote, file, position, progress } = message;
  const id = useId();
  const tap = ({ target }: MouseEvent) => {
    const busy = (target as Element).closest("a, button, dialog") || String(getSelection());
    if (!busy && text !== null) onChoose?.(message);
  };
  const classes = ["message", mine && "mine", opens && "opens", message.mentionsMe && "mentions"];
  return (
    <article className={classes.filter(Boolean).join(" ")} aria-label={mine ? "You" : from}>
      {!mine && opens && <Avatar name={from} kind="small" />}
      <div className="stack">
        <div className="bubble" id={id} onClick={tap}>
          {!mine && opens && (
            <span className={`from ${hue(from)}`}>
              <Name person={from} name={name} />
            </span>
          )}
          {quote ? (
            <button className="quote" onClick={() => onJump(quote.position)}>
              <strong>{quote.from}</strong>
              <span dir="auto">{quote.text}</span>
            </button>
          ) : (
            message.isReply && (
              <div className="quote">
                <em>
                  {message.answersDeleted
                    ? "A message that was deleted"
                    : onChoose
                      ? "An earlier message that has disappeared, or that this device never had"
                      : "An earlier message"}
                </em>
              </div>
            )
          )}
          {file &&
            (onChoose ? (
              <Attachment {...{ group, position, file, progress }} unshown={message.unshown} />
            ) : (
              <Cover file={file} photo={false} />
            ))}
          {text === null ? (
            <em>
              {message.deleted
                ? message.changing
                  ? "This message will be deleted"
                  : `This message was deleted${message.byAdmin ? " by an admin" : ""}`
                : "This version cannot show this message"}
            </em>
          ) : (
            <Words text={text} mentions={message.mentions} />
          )}
          {message.unshown && !file && <Shown {...{ group, position }} />}
          <span className="meta">
            {message.expiresMs && <Timer size={12} role="img" aria-label="Will disappear" />}
            {message.edited && "edited "}
            {time(message.timeMs)}
            {message.changing ? (
              <Clock size={12} role="img" aria-label="Your change is still to be sent" />
            ) : (
              mine && <Check size={14} role="img" aria-label="Saved" />
            )}
          </span>
        </div>
        {message.reactions.length > 0 && (
          <div className="reactions">
            {message.reactions.map(([emoji, number]) => (
              <button
                key={emoji}
                disabled={!posting}
                aria-pressed={emoji === message.myReaction}
                onClick={() => react(group, message, emoji)}
              >
                {emoji} {number}
              </button>
            ))}
          </div>
        )}
      </div>
      {text !== null && onChoose && (
        <button
          className="icon more"
          aria-label={`Actions for a message from ${mine ? "you" : from}`}
          aria-describedby={id}
          tabIndex={-1}
          onClick={() => onChoose(message)}
        >
          <Ellipsis size={18} />
        </button>
      )}
    </article>
  );
}

/** Whether a message goes on with the run of the row before it. */
export function continues(before: Row | undefined, message: Message): boolean {
  return (
    before?.kind === "message" &&
    before.from === message.from &&
    message.timeMs - before.timeMs < RUN_MS
  );
}

/** For a group that has ended: finds or starts the one in which its conversation goes on, if it can. */
export type Onward = (() => Promise<string>) | null;

interface Place {
  group: string;
  posting: boolean;
  onward: Onward;
}

export function Remark({ notice, ...place }: Place & { notice: Notice }) {
  if ((notice.kind === "failed" || notice.kind === "unknown") && notice.text !== null) {
    return <Failed failure={notice} {...place} />;
  }
  return (
    <p className={ALARMS.includes(notice.kind) && !notice.restart ? "remark alarm" : "remark"}>
      {wording(notice)}
    </p>
  );
}

function Failed({ failure, group, posting, onward }: Place & { failure: Failure }) {
  const { position, file, hasCopy } = failure;
  const obtain = async () => {
    const content = await call("copy", { position });
    if (!content) throw new Error("this device no longer has the file, so attach it again");
    return content;
  };
  const sendTo = async (group: string) => {
    const words = { group, text: failure.text!, replaces: position, ...failure.again };
    if (failure.edits) return call("edit", { ...words, record: failure.edits });
    if (!file) return call("send", words);
    const files = [{ ...file, content: new Blob([await obtain()]), thumbnail: thumbnailOf(file) }];
    return call("sendFiles", { ...words, files });
  };
  // An edit cannot follow, as its message stays in this group.
  const elsewhere = failure.edits ? null : onward;
  const canRetry = (posting || elsewhere) && (!file || hasCopy);
  const retry = async () => {
    if (!elsewhere) return sendTo(group);
    await sendTo(await elsewhere());
    toast("It is being sent where this conversation goes on.");
  };
  return (
    <article className="message mine opens failed" aria-label="You">
      <div className="stack">
        <div className="bubble">
          {file && <Cover file={file} photo={false} />}
          <Words text={failure.text!} />
        </div>
        <small>
          <TriangleAlert size={14} /> {wording(failure)}
        </small>
        <div className="choices">
          <Confirm
            className="quiet danger"
            title="Discard this message?"
            text="It is deleted from this device for good."
            verb="Discard it"
            onConfirm={() => attempt(call("discard", { group, position }))}
          >
            Discard
          </Confirm>
          {!canRetry && failure.text && (
            <button
              className="quiet"
              onClick={() => attempt(navigator.clipboard.writeText(failure.text!))}
            >
              Copy
            </button>
          )}
          {!canRetry && file && hasCopy && (
            <button
              className="quiet"
              onClick={() => attempt(obtain().then((it) => download(file.name, it)))}
            >
              Save the file
            </button>
          )}
          {canRetry && (
            <button className="quiet" onClick={() => attempt(retry())}>
              Send again
            </button>
          )}
        </div>
      </div>
    </article>
  );
}
