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

export interface Prepared {
  name: string;
  mediaType: string;
  content: Blob;
  photo?: { width: number; height: number; thumbnail: Bytes };
}

export async function prepare(file: File): Promise<Prepared> {
  // A photo is known by its content, as its name may have no ending.
  const bitmap = KEPT.includes(file.type) ? null : await createImageBitmap(file).catch(() => null);
  const mediaType = file.type || "application/octet-stream";
  const it = bitmap ? await redraw(file, bitmap) : { name: file.name, mediaType, content: file };
  if (it.content.size > FILE_BYTES)
    throw new Error(`${file.name} is larger than the 25 MB allowed`);
  return it;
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
