// Making a file ready to send.
//
// Nothing of a picture goes but its pixels: not where it was taken, when, or with what. A still one is
// drawn afresh, and one that moves or is too long for that is copied without its metadata. Any other
// file goes as it is.

import type { Bytes } from "../model";
import { ascii, strip, stripJpeg } from "./containers";
import { isAnimatedAvif, redrawFrames } from "./frames";

export const FILE_BYTES = 25 * 2 ** 20;
/** A picture is shrunk until its longer side or its shorter side reaches these, whichever is first. */
const [LONGER_PX, SHORTER_PX] = [2560, 1440];
/** The largest canvas that every browser has: Safari limits its area, and Firefox its sides. */
const [CANVAS_PIXELS, CANVAS_PX] = [16e6, 32_000];
const THUMBNAIL_PX = 64;
const ENDINGS: Record<string, string> = { "image/jpeg": "jpg" };
/** How cameras' files begin: HEIF, MP4 and QuickTime, TIFF and its raw forms, JPEG, Matroska and AVI. */
const CAMERA = /^(.{4}(ftyp|moov|mdat|wide)|II\*\0|MM\0\*|\xff\xd8\xff|\x1aE\xdf\xa3|RIFF.{4}AVI)/s;

export interface Prepared {
  name: string;
  mediaType: string;
  content: Blob;
  /** Whether it goes as it is, and is of a kind that may say where it was taken. */
  mayLocate?: boolean;
  photo?: { width: number; height: number; thumbnail: Bytes };
}

export async function prepare(file: File): Promise<Prepared> {
  // A photo is known by its content, as its name may have no ending.
  const mayRedraw = file.type !== "image/svg+xml" && isCanvasTrue();
  const bitmap = mayRedraw ? await createImageBitmap(file).catch(() => null) : null;
  const it = bitmap && (await clean(file, bitmap).finally(() => bitmap.close()));
  if ((it?.content ?? file).size > FILE_BYTES)
    throw new Error(`“${file.name}” is larger than the 25 MB allowed`);
  return it ?? copy(file);
}

/** A browser that resists fingerprinting may give a page noise in place of what it has drawn. */
function isCanvasTrue() {
  const brush = new OffscreenCanvas(4, 4).getContext("2d")!;
  brush.fillStyle = "#808080";
  brush.fillRect(0, 0, 4, 4);
  // Others change only the lowest bits, which harms no photo.
  return brush
    .getImageData(0, 0, 4, 4)
    .data.every((it, at) => at % 4 === 3 || Math.abs(it - 0x80) < 8);
}

/** It is read now, as the original may have changed or gone by the time that it is sent. */
async function copy(file: File): Promise<Prepared> {
  const [bytes, mediaType] = [await file.arrayBuffer(), file.type || "application/octet-stream"];
  const isShot = CAMERA.test(ascii(new Uint8Array(bytes), 0, 12));
  const mayLocate = isShot || /^(image|video)\//.test(mediaType);
  return { name: file.name, mediaType, content: new Blob([bytes]), mayLocate };
}

/** `null` if it cannot be had without its metadata. */
async function clean(file: File, bitmap: ImageBitmap): Promise<Prepared | null> {
  const picture = await pixelsOf(new Uint8Array(await file.arrayBuffer()), bitmap);
  if (!picture) return null;
  const { content, width, height } = picture;
  const small = draw(
    bitmap,
    Math.min(1, THUMBNAIL_PX / Math.max(bitmap.width, bitmap.height)),
    "grey",
  );
  const thumbnail = new Uint8Array(await (await encode(small, "image/jpeg")).arrayBuffer());
  const ending = ENDINGS[content.type] ?? content.type.slice("image/".length);
  return {
    name: `${file.name.replace(/\.\w+$/, "")}.${ending}`,
    mediaType: content.type,
    content,
    photo: { width, height, thumbnail },
  };
}

async function pixelsOf(bytes: Bytes, bitmap: ImageBitmap) {
  const { width, height } = bitmap;
  if (isAnimatedAvif(bytes)) {
    const content = await redrawFrames(bytes, FILE_BYTES);
    return content && { content, width, height };
  }
  const [shorter, longer] = [Math.min(width, height), Math.max(width, height)];
  const wanted = Math.min(1, Math.max(LONGER_PX / longer, SHORTER_PX / shorter));
  const possible = Math.min(Math.sqrt(CANVAS_PIXELS / (width * height)), CANVAS_PX / longer);
  const stripped = strip(bytes);
  if (stripped?.isAnimated) return { content: stripped.content, width, height };
  // No canvas would hold all of its detail.
  const whole = possible < wanted && (stripped?.content ?? stripJpeg(bytes));
  if (whole && whole.size <= FILE_BYTES) return { content: whole, width, height };
  const canvas = draw(bitmap, Math.min(wanted, possible), "transparent");
  // JPEG would blur a screenshot's text, and has no transparency.
  const isJpeg = ascii(bytes, 0, 2) === "\xff\xd8" || (!stripped && isOpaque(canvas));
  const content = await encode(canvas, isJpeg ? "image/jpeg" : "image/png");
  return { content, width: canvas.width, height: canvas.height };
}

function draw(bitmap: ImageBitmap, scale: number, background: string) {
  const [width, height] = [bitmap.width, bitmap.height].map((it) => Math.round(it * scale) || 1);
  const canvas = new OffscreenCanvas(width, height);
  const brush = canvas.getContext("2d")!;
  brush.fillStyle = background;
  brush.fillRect(0, 0, width, height);
  brush.imageSmoothingQuality = "high";
  brush.drawImage(bitmap, 0, 0, width, height);
  return canvas;
}

function isOpaque(canvas: OffscreenCanvas) {
  const { data } = canvas.getContext("2d")!.getImageData(0, 0, canvas.width, canvas.height);
  for (let alpha = 3; alpha < data.length; alpha += 4) if (data[alpha] < 0xf8) return false;
  return true;
}

const encode = (canvas: OffscreenCanvas, type: string) =>
  canvas.convertToBlob({ type, quality: 0.85 });
