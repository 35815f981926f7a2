import { expect, test } from "@playwright/test";
import { encode } from "uqr";
import { scan } from "./scanner";

const SCALE = 3;

test("the app's scanner reads a QR code of every version", () => {
  const unread = [];
  for (let version = 1; version <= 40; version++) {
    // This nearly fills a large code.
    const length = Math.floor(1.6 * version * (version + 5));
    const text = Array.from({ length }, (_, at) => ((at * at) % 31).toString(36)).join("");
    const { data, size } = encode(text, { border: 4, minVersion: version, maxVersion: version });
    const rows = data.map((row) => row.flatMap((dark) => Array(SCALE).fill(dark ? 0 : 255)));
    const pixels = rows.flatMap((row) => Array(SCALE).fill(row).flat());
    if (scan(pixels, SCALE * size) !== text) unread.push(version);
  }
  expect(unread).toEqual([]);
});
