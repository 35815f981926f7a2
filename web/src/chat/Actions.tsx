import { Copy, MessageCircle, Pencil, Reply, Trash2 } from "lucide-react";
import { useState } from "react";
import { call, useQuery } from "../app/device";
import { gist, names } from "../app/words";
import type { Message } from "../model";
import { Deliberate, Sheet } from "../parts/Sheet";
import { attempt } from "../parts/Toasts";
import type { Intent } from "./intents";

const EMOJI = ["👍", "❤️", "😂", "😮", "🙏", "⚓️"];

/** Reacts, or takes the same reaction back. */
export function react(group: string, { record, myReaction }: Message, emoji: string) {
  if (record)
    void attempt(call("react", { group, record, emoji: emoji === myReaction ? "" : emoji }));
}

interface Props {
  group: string;
  message: Message;
  posting: boolean;
  /** Whether only admins may post, and the user is none. */
  isBarred: boolean;
  /** Whether the user is an admin, who may delete anybody's message. */
  admin: boolean;
  /** Opens the direct conversation with its sender, unless this is that. */
  onDirect?: () => void;
  onIntent: (intent: Intent) => void;
  onClose: () => void;
}

/** What can be done with one message. */
export function Actions({
  group,
  message,
  posting,
  isBarred,
  admin,
  onDirect,
  onIntent,
  onClose,
}: Props) {
  const [sure, setSure] = useState(false);
  const record = posting ? message.record : null;
  const reactors = useQuery("reactors", { group, position: message.position });
  const closing = (act: () => unknown) => () => (onClose(), act());
  return (
    <Sheet title={message.mine ? "Your message" : `From ${message.from}`} onClose={onClose}>
      <p className="excerpt" dir="auto">
        {gist(message)}
      </p>
      {message.reactions.length > 0 && (
        <ul className="reactors" tabIndex={0} aria-label="Who reacted">
          {reactors?.map(([emoji, people]) => (
            <li key={emoji}>
              <bdi>{emoji}</bdi> {names(people)}
            </li>
          ))}
        </ul>
      )}
      {record && (
        <div className="emoji" role="group" aria-label="React">
          {EMOJI.map((emoji) => (
            <button
              key={emoji}
              aria-pressed={emoji === message.myReaction}
              onClick={closing(() => react(group, message, emoji))}
            >
              {emoji}
            </button>
          ))}
        </div>
      )}
      <div className="card">
        {record && (
          <button className="item" onClick={closing(() => onIntent({ to: "reply", message }))}>
            <Reply /> Reply
          </button>
        )}
        {onDirect && !message.mine && (
          <button className="item" onClick={closing(onDirect)}>
            <MessageCircle />{" "}
            <span>
              Write to <bdi>{message.from}</bdi>
            </span>
          </button>
        )}
        {message.text && (
          <button
            className="item"
            onClick={closing(() => attempt(navigator.clipboard.writeText(message.text!)))}
          >
            <Copy /> Copy
          </button>
        )}
        {record && message.mine && (
          <button className="item" onClick={closing(() => onIntent({ to: "edit", message }))}>
            <Pencil /> Edit
          </button>
        )}
        {record &&
          (message.mine || admin) &&
          (sure ? (
            <Deliberate
              autoFocus
              className="item danger"
              onClick={closing(() => attempt(call("delete", { group, record })))}
            >
              <Trash2 /> Yes, delete it
            </Deliberate>
          ) : (
            <button className="item danger" onClick={() => setSure(true)}>
              <Trash2 /> Delete for everyone
            </button>
          ))}
      </div>
      {isBarred && message.mine && (
        <small>Only admins can post here now, so ask one of them to delete it.</small>
      )}
    </Sheet>
  );
}
