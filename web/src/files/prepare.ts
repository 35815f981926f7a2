// Making a file ready to send.
//
// A photo is drawn afresh, so nothing of the original goes but its pixels: not where it was taken,
// when, or with what. Any other file goes as it is.

import type { Bytes } from "../model";

export const FILE_BYTES = 25 * 2 ** 20;
const PHOTO_PX = 2560;
const THUMBNAIL_PX = 64;
/** Drawing these would lose their movement or their lines. */
const KEPT = ["image/gif", "image/svg+xml"];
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
  const mayRedraw = !KEPT.includes(file.type) && isCanvasTrue();
  const bitmap = mayRedraw ? await createImageBitmap(file).catch(() => null) : null;
  const it = bitmap ? await redraw(file, bitmap) : null;
  if ((it?.content ?? file).size > FILE_BYTES)
    throw new Error(`${file.name} is larger than the 25 MB allowed`);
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
  const isShot = CAMERA.test(String.fromCharCode(...new Uint8Array(bytes.slice(0, 12))));
  const mayLocate = isShot || /^(image|video)\//.test(mediaType);
  return { name: file.name, mediaType, content: new Blob([bytes]), mayLocate };
}

async function redraw(file: File, bitmap: ImageBitmap): Promise<Prepared> {
  const [mediaType, ending] =
    file.type === "image/png" ? [file.type, "png"] : ["image/jpeg", "jpg"];
  const [whole, small] = [
    draw(bitmap, PHOTO_PX, mediaType),
    draw(bitmap, THUMBNAIL_PX, "image/jpeg"),
  ];
  bitmap.close();
  const thumbnail = new Uint8Array(await (await small.content).arrayBuffer());
  return {
    name: `${file.name.replace(/\.\w+$/, "")}.${ending}`,
    mediaType,
    content: await whole.content,
    photo: { width: whole.width, height: whole.height, thumbnail },
  };
}

function draw(bitmap: ImageBitmap, mostPx: number, type: string) {
  const scale = Math.min(1, mostPx / Math.max(bitmap.width, bitmap.height));
  const [width, height] = [bitmap.width, bitmap.height].map((it) => Math.round(it * scale) || 1);
  const canvas = new OffscreenCanvas(width, height);
  const brush = canvas.getContext("2d")!;
  brush.fillStyle = type === "image/png" ? "transparent" : "white";
  brush.fillRect(0, 0, width, height);
  brush.imageSmoothingQuality = "high";
  brush.drawImage(bitmap, 0, 0, width, height);
  return { width, height, content: canvas.convertToBlob({ type, quality: 0.85 }) };
}
