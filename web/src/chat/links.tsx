// Finding the links in a message.

import { find } from "linkifyjs";

/** Where a link ends although no space follows. */
const BREAKS = [
  // At Chinese or Japanese punctuation, or a character that turns the text's direction.
  /(?=[、。〈-】！（），：；？\p{Bidi_Control}])/u,
  // At a Japanese or Korean particle after ASCII.
  /(?<=[a-z\d])(?=[\p{sc=Hira}\p{sc=Hang}])/u,
  // Where another script that has no spaces follows ASCII, but not in the path of a link that begins
  // the text or follows a space. Its writer would have put a space after it too.
  /(?<=[a-z\d])(?=[\p{sc=Han}\p{sc=Kana}\p{sc=Thai}])(?<!(?:^|\s)https:\/\/[^\s/]+\/(?:(?!:\/\/)\S)*)/u,
  // Before the next link.
  /(?<=[^\0-~])(?=https:)/u,
];
const BREAK = new RegExp(BREAKS.map(({ source }) => source).join("|"), "iu");

/** A text cut into parts, of which every second is a link. */
export function splitAtLinks(text: string): string[] {
  const parts = [""];
  for (const run of text.split(BREAK)) {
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
export function Link({ address }: { address: string }) {
  const written = address.split(/[/?#]/)[2].replace(/:\d+$/, "").toLowerCase();
  return (
    <a href={address} dir="ltr" target="_blank" rel="noreferrer">
      {address}
      {written !== host(address) && ` (${host(address)})`}
    </a>
  );
}
