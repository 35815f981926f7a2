// Drawing an animated AVIF afresh, frame by frame, as an animated PNG (PNG, third edition, section 4.9).
//
// Its metadata can lie anywhere among its frames' data, so it cannot be left out block by block.

import type { Bytes } from "../model";
import { ascii, pngChunks } from "./containers";

const SIGNATURE = Uint8Array.of(0x89, 0x50, 0x4e, 0x47, 0x0d, 0x0a, 0x1a, 0x0a);

const CRC_TABLE = Uint32Array.from({ length: 256 }, (_, crc) => {
  for (let bit = 0; bit < 8; bit++) crc = crc & 1 ? 0xedb88320 ^ (crc >>> 1) : crc >>> 1;
  return crc;
});

export const isAnimatedAvif = (bytes: Bytes) =>
  /^ftyp(.{4})*avis/s.test(ascii(bytes, 4, Math.min(bytes[3], 64) - 4));

/** `null` if this browser cannot give its frames, or if they would take more than `mostBytes`. */
export async function redrawFrames(data: Bytes, mostBytes: number): Promise<Blob | null> {
  if (!("ImageDecoder" in globalThis)) return null;
  const decoder = new ImageDecoder({ data, type: "image/avif", preferAnimation: true });
  try {
    await Promise.all([decoder.tracks.ready, decoder.completed]);
    const { frameCount, repetitionCount } = decoder.tracks.selectedTrack!;
    let [whole, sequence] = [new Blob([SIGNATURE]), 0];
    for (let frameIndex = 0; frameIndex < frameCount && whole.size <= mostBytes; frameIndex++) {
      const { chunks, control } = await encode((await decoder.decode({ frameIndex })).image);
      const plays = Number.isFinite(repetitionCount) ? repetitionCount + 1 : 0;
      const parts = frameIndex ? [] : [chunks[0].whole, chunk("acTL", words(frameCount, plays))];
      parts.push(chunk("fcTL", words(sequence++), control));
      for (const { whole } of chunks.filter(({ type }) => type === "IDAT")) {
        parts.push(frameIndex ? chunk("fdAT", words(sequence++), whole.subarray(8, -4)) : whole);
      }
      whole = new Blob([whole, ...parts]);
    }
    whole = new Blob([whole, chunk("IEND")], { type: "image/png" });
    return whole.size <= mostBytes ? whole : null;
  } catch {
    return null;
  } finally {
    decoder.close();
  }
}

/** A frame as a PNG's chunks, and its size, place and delay as `fcTL` has them. */
async function encode(frame: VideoFrame) {
  const canvas = new OffscreenCanvas(frame.displayWidth, frame.displayHeight);
  const delayMs = Math.min(Math.round((frame.duration ?? 0) / 1000), 0xffff);
  canvas.getContext("2d")!.drawImage(frame, 0, 0);
  frame.close();
  const chunks = pngChunks(new Uint8Array(await (await canvas.convertToBlob()).arrayBuffer()));
  const place = words(canvas.width, canvas.height, 0, 0, (delayMs << 16) | 1000);
  return { chunks, control: Uint8Array.of(...place, 0, 0) };
}

function words(...numbers: number[]): Bytes {
  return Uint8Array.from(numbers.flatMap((it) => [it >>> 24, it >>> 16, it >>> 8, it]));
}

function chunk(type: string, ...data: Bytes[]): Bytes {
  const length = data.reduce((sum, it) => sum + it.length, 0);
  const whole = new Uint8Array(12 + length);
  let at = 0;
  for (const part of [words(length), new TextEncoder().encode(type), ...data]) {
    whole.set(part, at);
    at += part.length;
  }
  const crc = whole
    .subarray(4, at)
    .reduce((crc, it) => CRC_TABLE[(crc ^ it) & 0xff] ^ (crc >>> 8), ~0);
  whole.set(words(~crc), at);
  return whole;
}
