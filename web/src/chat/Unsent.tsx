// The user's messages that the timeline does not have yet.

import { Clock, X } from "lucide-react";
import { useLayoutEffect, useRef, useState } from "react";
import { call } from "../app/device";
import { drafts } from "../app/drafts";
import { count } from "../app/words";
import { Cover } from "../files/Attachment";
import type { Group, Stretch } from "../model";
import { attempt, toast } from "../parts/Toasts";
import { Words } from "./Words";

type Queued = Stretch["unsent"][0];

async function retract(group: string, { id }: Queued) {
  const { sure, caption } = await call("retract", { group, id });
  if (caption) drafts.of(group).giveBack({ text: caption });
  if (!sure) toast("It is cancelled, unless it went before the app was last closed.");
}

/** A queued text, corrected where it stands. The device saves each change, and holds it back meanwhile. */
function Correction({ group, queued }: { group: string; queued: Queued }) {
  const [text, setText] = useState(queued.text!);
  const box = useRef<HTMLTextAreaElement>(null);
  useLayoutEffect(() => box.current!.setSelectionRange(text.length, text.length), []);
  const correct = (text: string, done: boolean) =>
    attempt(call("correct", { group, id: queued.id, text, done }));
  return (
    <article className="message mine correcting" aria-label="You">
      <div className="stack">
        <textarea
          ref={box}
          autoFocus
          rows={3}
          autoComplete="off"
          dir="auto"
          aria-label="Correction"
          value={text}
          onChange={({ target }) => (setText(target.value), correct(target.value, false))}
          // The arrow keys are the timeline's otherwise.
          onKeyDown={(event) => event.stopPropagation()}
        />
        <div className="choices">
          <button className="quiet danger" onClick={() => attempt(retract(group, queued))}>
            Do not send
          </button>
          <button
            className="quiet"
            disabled={!text.trim()}
            onClick={() => correct(text.trim(), true)}
          >
            Send it
          </button>
        </div>
      </div>
    </article>
  );
}

export function Unsent({
  group: { id: group, rejected },
  unsent,
}: {
  group: Group;
  unsent: Stretch["unsent"];
}) {
  const changes = unsent.filter((it) => it.text === null).length;
  const bubble = (queued: Queued) => {
    const { id, text, file, progress, wait, withdrawn } = queued;
    if (queued.correcting) return <Correction key={id} {...{ group, queued }} />;
    return (
      <article key={id} className="message mine sending" aria-label="You">
        <div className="stack">
          <div className="bubble">
            {file && (
              <Cover {...{ file, progress }}>
                {queued.cancellable && (
                  <button
                    className="icon"
                    aria-label={`Stop sending ${file.name}`}
                    onClick={() => attempt(retract(group, queued))}
                  >
                    <X />
                  </button>
                )}
              </Cover>
            )}
            <Words text={text!} mentions={queued.mentions} />
            <span className="meta">
              {rejected
                ? "Not confirmed as sent"
                : withdrawn
                  ? "Cancelling"
                  : wait
                    ? `Waiting ${wait}`
                    : "Sending"}{" "}
              <Clock size={12} />
            </span>
          </div>
          {!file && queued.cancellable && (
            <div className="choices waiting">
              <button className="quiet danger" onClick={() => attempt(retract(group, queued))}>
                Do not send
              </button>
              <button
                className="quiet"
                onClick={() => attempt(call("correct", { group, id, done: false }))}
              >
                Correct
              </button>
            </div>
          )}
        </div>
      </article>
    );
  };
  return (
    <>
      {unsent.filter(({ text }) => text !== null).map(bubble)}
      {changes > 0 && (
        <p className="remark waiting">
          {count(changes, "reaction or change", "reactions or changes")}{" "}
          {rejected ? "not confirmed as sent" : "still to be sent"}
        </p>
      )}
    </>
  );
}
