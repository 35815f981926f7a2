// The QR decoder as the app ships it, after the plugins in vite.config.ts.

import { readFileSync } from "node:fs";
import { createRequire } from "node:module";
import type jsQR from "jsqr";
import config from "../vite.config";

type Plugin = { transform?: (code: string, id: string) => string | null };

function load(): typeof jsQR {
  const path = createRequire(import.meta.url).resolve("jsqr");
  const code = (config.plugins as Plugin[]).reduce(
    (code, plugin) => plugin.transform?.(code, path) ?? code,
    readFileSync(path, "utf8"),
  );
  const module = { exports: {} };
  new Function("module", "exports", code)(module, module.exports);
  return module.exports as typeof jsQR;
}

const decode = load();

/** The text of the code in a square picture, which has one grey level for each pixel. */
export function scan(pixels: number[], size: number) {
  const picture = new Uint8ClampedArray(4 * pixels.length).map((_, at) => pixels[at >> 2]);
  return decode(picture, size, size)?.data;
}

/** Runs in the page, and gives the picture in shades of grey. */
export function photograph(svg: SVGSVGElement) {
  const size = 3 * svg.viewBox.baseVal.width;
  const film = new OffscreenCanvas(size, size).getContext("2d")!;
  film.scale(3, 3);
  film.fill(new Path2D(svg.querySelector("path")!.getAttribute("d")!));
  const ink = film.getImageData(0, 0, size, size).data.filter((_, index) => index % 4 === 3);
  return { size, pixels: [...ink].map((alpha) => 255 - alpha) };
}
