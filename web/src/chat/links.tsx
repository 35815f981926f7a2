// Finding the links in a message.

import { find } from "linkifyjs";
import type { ReactNode } from "react";

/** Where a link ends although no space follows: at a character that turns the text's direction. */
const BREAK = /(?=\p{Bidi_Control})|(?<=[^\0-~])(?=https:)/iu;
/** Punctuation that may stand inside a word: a dash, an apostrophe, or a script's own sign. */
const JOINER =
  /(?!\p{Terminal_Punctuation})(?:[\p{Pd}\p{Case_Ignorable}]|(?=\p{Po})\P{scx=Common})/u;
/** A quotation that is part of an address, as in the title of an encyclopedia's page. */
const TITLE = /(?<=[_/])\p{Pi}[^\s\p{Pi}\p{Pf}]{1,100}\p{Pf}/u;
/** Each empty match is before other punctuation, which ends a link too. The library knows ASCII's. */
const PUNCTUATION = new RegExp(
  `${TITLE.source}|(?=[^\\0-~])(?=\\p{P})(?:${JOINER.source}(?=[\\p{L}\\p{N}_])|)`,
  "gu",
);
/**
 * Each empty match is another such place, where a script that has no spaces follows ASCII. The others
 * skip a link that begins the text or follows a space, as its writer would put a space after it too.
 */
const SCRIPT_BREAK =
  /(?<!\S)https:\/\/[!-.0-~]+\/(?:(?!https:)\S)*|(?<=[a-z\d])(?=[\p{sc=Han}\p{sc=Hang}\p{sc=Hira}\p{sc=Kana}\p{sc=Thai}])/giu;
/** Even that link ends at a Korean particle that closes its word, or a Japanese one that begins none. */
const PARTICLE =
  /(?<=[a-z\d])(?=(?:[은는이가을를의와과도만]|에서?|으?로|입니다)(?![\p{L}\p{N}_/-]|\.\w)|を|です)/iu;

/** A text cut at a pattern's empty matches. */
function cut(text: string, pattern: RegExp) {
  const cuts = [...text.matchAll(pattern)].flatMap((it) => (it[0] ? [] : it.index));
  return [0, ...cuts].map((start, at) => text.slice(start, cuts[at]));
}

/** The stretches of a text that no link crosses. */
function runs(text: string) {
  return cut(text, SCRIPT_BREAK)
    .flatMap((run) => cut(run, PUNCTUATION))
    .flatMap((run) => run.split(BREAK))
    .flatMap((run) => run.split(PARTICLE));
}

/** The start of a text, made longer if it would end inside a link. */
export function withWholeLink(start: string, text: string): string {
  const isCut = /https:\/\//i.test(start.split(/\s/).at(-1)!);
  return isCut ? start + /^[!-~]*/.exec(text.slice(start.length))![0] : start;
}

/** A text cut into parts, of which every second is a link. */
export function splitAtLinks(text: string): string[] {
  const parts = [""];
  for (const run of runs(text)) {
    let at = 0;
    for (const { start, end, value } of run.includes("://") ? find(run, "url") : []) {
      if (!/^https:\/\//i.test(value) || !host(value)) continue;
      parts.push(parts.pop() + run.slice(at, start), value, "");
      at = end;
    }
    parts.push(parts.pop() + run.slice(at));
  }
  return parts;
}

function host(address: string) {
  try {
    return new URL(address).hostname;
  } catch {
    return null;
  }
}

/** If the address does not plainly begin with its host, that is shown too, as it may be a disguise. */
export function Link({ address, children }: { address: string; children: ReactNode }) {
  const written = address.split(/[/?#]/)[2].replace(/:\d+$/, "").toLowerCase();
  return (
    <a href={address} dir="ltr" target="_blank" rel="noreferrer">
      {children}
      {written !== host(address) && ` (${host(address)})`}
    </a>
  );
}
