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

/** The markers of a JPEG's frames, tables and scans (ITU-T T.81, table B.1). */
const describesPixels = (marker: number) =>
  (marker >= 0xc0 && marker <= 0xcf) || (marker >= 0xda && marker <= 0xdf);

/** Of its Exif it keeps which way up it is. `null` unless it is a whole JPEG. */
export function stripJpeg(bytes: Bytes): Blob | null {
  const [END, SCAN, EXIF, ADOBE, FILL] = [0xd9, 0xda, 0xe1, 0xee, 0xff];
  // In a scan's data, 0xff is followed only by a zero or a restart marker.
  const endsScan = (at: number) =>
    bytes[at] === 0xff && bytes[at + 1] !== 0 && (bytes[at + 1] & 0xf8) !== 0xd0;
  if (ascii(bytes, 0, 2) !== "\xff\xd8") return null;
  let [at, kept, turn] = [2, [] as Bytes[], null as number | null];
  while (bytes[at] === 0xff && bytes[at + 1] !== END && at + 4 <= bytes.length) {
    const [start, marker] = [at, bytes[at + 1]];
    at += marker === FILL ? 1 : 2 + view(bytes).getUint16(at + 2);
    if (marker === SCAN) while (at < bytes.length && !endsScan(at)) at++;
    const segment = bytes.subarray(start, at);
    if (marker === EXIF && ascii(segment, 4, 6) === "Exif\0\0")
      turn ??= orientation(segment.subarray(10));
    // Adobe's says only how the colours are encoded.
    const isAdobe = marker === ADOBE && segment.length === 16 && ascii(segment, 4, 5) === "Adobe";
    if (describesPixels(marker) || isAdobe) kept.push(segment);
  }
  if (bytes[at] !== 0xff || bytes[at + 1] !== END) return null;
  const exif = `\xff\xe1\0\x22Exif\0\0MM\0*\0\0\0\x08\0\x01\x01\x12\0\x03\0\0\0\x01\0`;
  const upright = Uint8Array.from(exif, (it) => it.charCodeAt(0));
  if (turn) kept = [upright, Uint8Array.of(turn, 0, 0, 0, 0, 0, 0), ...kept];
  return new Blob([bytes.subarray(0, 2), ...kept, bytes.subarray(at, at + 2)], {
    type: "image/jpeg",
  });
}

/** The tag of that name in a TIFF's first directory, from 1 to 8. */
function orientation(tiff: Bytes): number | null {
  const [ORIENTATION, ENTRY_BYTES] = [0x112, 12];
  if (tiff.length < 8) return null;
  const isLittle = ascii(tiff, 0, 2) === "II";
  const short = (at: number) => (at + 2 <= tiff.length ? view(tiff).getUint16(at, isLittle) : 0);
  const directory = view(tiff).getUint32(4, isLittle);
  for (let index = 0; index < short(directory); index++) {
    const at = directory + 2 + index * ENTRY_BYTES;
    if (short(at) === ORIENTATION && short(at + 8) <= 8) return short(at + 8) || null;
  }
  return null;
}
