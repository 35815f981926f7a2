// Whether some bytes are a picture that is safe to show.
//
// What a sender calls a file counts for nothing. Only JPEG, PNG and GIF are shown, none of which can
// hold a script, and only if the header promises a size that a phone can decode.

import type { Bytes } from "../model";

interface Header {
  type: string;
  width: number;
  height: number;
}

/** The bytes under their true type, or `null` if they are no such picture of at most `pixels`. */
export function asPicture(bytes: Bytes, pixels: number): Blob | null {
  try {
    const it = header(new DataView(bytes.buffer, bytes.byteOffset, bytes.length));
    const area = it ? it.width * it.height : 0;
    return area > 0 && area <= pixels ? new Blob([bytes], { type: it!.type }) : null;
  } catch {
    // It ended within its header.
    return null;
  }
}

function header(view: DataView): Header | null {
  if (view.getUint32(0) === 0x89504e47 && view.getUint32(12) === 0x49484452) {
    return { type: "image/png", width: view.getUint32(16), height: view.getUint32(20) };
  }
  if (view.getUint32(0) === 0x47494638) return gif(view);
  return view.getUint16(0) === 0xffd8 ? jpeg(view) : null;
}

/** A browser makes room for a first frame that overhangs the screen. */
function gif(view: DataView): Header | null {
  const flags = view.getUint8(10);
  let at = 13 + (flags & 0x80 ? 3 << ((flags & 7) + 1) : 0);
  for (; view.getUint8(at) === 0x21; at++) {
    for (at += 2; view.getUint8(at) > 0;) at += view.getUint8(at) + 1;
  }
  if (view.getUint8(at) !== 0x2c) return null;
  const number = (at: number) => view.getUint16(at, true);
  const reach = (by: number) => Math.max(number(6 + by), number(at + 1 + by) + number(at + 5 + by));
  return { type: "image/gif", width: reach(0), height: reach(2) };
}

function jpeg(view: DataView): Header | null {
  for (let at = 2; view.getUint8(at) === 0xff; at += 2 + view.getUint16(at + 2)) {
    const marker = view.getUint8(at + 1);
    if (marker >= 0xc0 && marker <= 0xc2) {
      return { type: "image/jpeg", width: view.getUint16(at + 7), height: view.getUint16(at + 5) };
    }
    // Only tables and notes may come first. A decoder might skip others differently.
    if (![0xc4, 0xdb, 0xdd, 0xfe].includes(marker) && (marker & 0xf0) !== 0xe0) break;
  }
  return null;
}
