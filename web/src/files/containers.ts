// Copying a picture without its metadata, where drawing it afresh would lose its movement or its detail.
//
// Each format is a list of blocks. Only those that are known to describe pixels are copied.

import type { Bytes } from "../model";

const PNG_CHUNKS = "IHDR PLTE tRNS sRGB gAMA cHRM cICP IDAT acTL fcTL fdAT IEND".split(" ");
const WEBP_CHUNKS = ["VP8X", "ANIM", "ANMF"];
/** The flags of a WebP's header that say it is transparent, and animated. */
const [WEBP_ALPHA, WEBP_ANIMATED] = [0x10, 0x02];

export interface Stripped {
  content: Blob;
  isAnimated: boolean;
}

const view = (bytes: Bytes) => new DataView(bytes.buffer, bytes.byteOffset, bytes.length);
export const ascii = (bytes: Bytes, at: number, length: number) =>
  String.fromCharCode(...bytes.subarray(at, at + length));

/** `null` unless it is a PNG, a GIF or an animated WebP. */
export function strip(bytes: Bytes): Stripped | null {
  if (ascii(bytes, 0, 4) === "\x89PNG") return png(bytes);
  if (ascii(bytes, 0, 4) === "GIF8") return gif(bytes);
  return ascii(bytes, 8, 8) === "WEBPVP8X" && bytes[20] & WEBP_ANIMATED ? webp(bytes) : null;
}

/** Each has its length and its type before its data, and a checksum after. */
export function pngChunks(bytes: Bytes) {
  const chunks: { type: string; whole: Bytes }[] = [];
  for (let at = 8; at + 12 <= bytes.length && chunks.at(-1)?.type !== "IEND";) {
    const whole = bytes.subarray(at, at + 12 + view(bytes).getUint32(at));
    chunks.push({ type: ascii(whole, 4, 4), whole });
    at += whole.length;
  }
  return chunks;
}

function png(bytes: Bytes): Stripped {
  const kept = pngChunks(bytes).filter(({ type }) => PNG_CHUNKS.includes(type));
  const parts = [bytes.subarray(0, 8), ...kept.map((it) => it.whole)];
  const isAnimated = kept.some(({ type }) => type === "acTL");
  return { content: new Blob(parts, { type: "image/png" }), isAnimated };
}

function webp(bytes: Bytes): Stripped {
  const kept: Bytes[] = [];
  for (let at = 12; at + 8 <= bytes.length;) {
    const length = view(bytes).getUint32(at + 4, true);
    const chunk = bytes.slice(at, (at += 8 + length + (length % 2)));
    if (WEBP_CHUNKS.includes(ascii(chunk, 0, 4))) kept.push(chunk);
  }
  // The other flags announce chunks that have gone.
  kept[0][8] &= WEBP_ALPHA | WEBP_ANIMATED;
  const [header, body] = [bytes.slice(0, 12), new Blob(kept)];
  view(header).setUint32(4, 4 + body.size, true);
  return { content: new Blob([header, body], { type: "image/webp" }), isAnimated: true };
}

/** It counts as animated however many frames it has, as no other form would be smaller. */
function gif(bytes: Bytes): Stripped {
  const [EXTENSION, IMAGE, TRAILER, FRAME_CONTROL] = [0x21, 0x2c, 0x3b, 0xf9];
  const palette = (flags: number) => (flags & 0x80 ? 3 << ((flags & 7) + 1) : 0);
  let at = 13 + palette(bytes[10]);
  const kept = [bytes.subarray(0, at)];
  while (bytes[at] === EXTENSION || bytes[at] === IMAGE) {
    const [start, isImage] = [at, bytes[at] === IMAGE];
    const isLooping = ascii(bytes, at + 3, 11) === "NETSCAPE2.0";
    at += isImage ? 11 + palette(bytes[at + 9]) : 2;
    while (bytes[at] > 0) at += bytes[at] + 1;
    at++;
    if (isImage || isLooping || bytes[start + 1] === FRAME_CONTROL)
      kept.push(bytes.subarray(start, at));
  }
  const content = new Blob([...kept, Uint8Array.of(TRAILER)], { type: "image/gif" });
  return { content, isAnimated: true };
}
