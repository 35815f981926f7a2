// A message's words, with their links and mentions.

import { Fragment, type ReactNode, useState } from "react";
import { hasRightToLeft, opening, tamed } from "../app/words";
import type { Span } from "../model";
import { Link, splitAtLinks, withWholeLink } from "./links";

/** A piece with more links and mentions than this is shown plain. */
const SPECIALS = 100;

/** A long text is shown piece by piece. Each is a block, so it costs no more than a short one. */
export function Words({ text, mentions = [] }: { text: string; mentions?: Span[] }) {
  const [wanted, setWanted] = useState(1);
  if (!text) return null;
  const pieces: ReactNode[] = [];
  let at = 0;
  while (at < text.length && pieces.length < wanted) {
    const rest = text.slice(at);
    const piece = withWholeLink(opening(rest), rest);
    pieces.push(dressed(piece, within(mentions, at, piece)));
    at += piece.length;
  }
  return (
    <>
      <span className={hasRightToLeft(text) ? "words bidi" : "words"} dir="auto">
        {pieces.length === 1 && at === text.length
          ? pieces[0]
          : pieces.map((piece, index) => (
              <span key={index} className="piece">
                {piece}
              </span>
            ))}
      </span>
      {at < text.length && (
        <button className="quiet" onClick={() => setWanted(2 * wanted)}>
          Show more
        </button>
      )}
    </>
  );
}

/** What falls of these spans in the part of a text that begins at `at`, counted from there. */
function within(spans: Span[], at: number, part: string): Span[] {
  return spans
    .map(([start, end]): Span => [Math.max(start - at, 0), Math.min(end - at, part.length)])
    .filter(([start, end]) => start < end);
}

function dressed(piece: string, mentions: Span[]) {
  const parts = splitAtLinks(piece);
  if (parts.length / 2 + mentions.length > SPECIALS) return tamed(piece);
  let at = 0;
  return parts.map((part, index) => {
    const words = marked(part, within(mentions, at, part));
    at += part.length;
    return (
      <Fragment key={index}>{index % 2 ? <Link address={part}>{words}</Link> : words}</Fragment>
    );
  });
}

function marked(text: string, mentions: Span[]) {
  const cuts = mentions.flat();
  const parts = [0, ...cuts].map((start, index) => tamed(text.slice(start, cuts[index])));
  return parts.map((part, index) => (index % 2 ? <b key={index}>{part}</b> : part));
}
