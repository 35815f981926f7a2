// A picture for tests and screenshots: a ship at a quay, at dusk.

import type { Page } from "@playwright/test";

/** As a JPEG of 1,600 by 1,000. */
export async function scene(page: Page): Promise<Buffer> {
  return Buffer.from(await page.evaluate(paint), "base64");
}

/** Runs in the page. */
function paint() {
  const canvas = Object.assign(document.createElement("canvas"), { width: 1600, height: 1000 });
  const brush = canvas.getContext("2d")!;
  const box = (colour: string | CanvasGradient, ...place: [number, number, number, number]) => {
    brush.fillStyle = colour;
    brush.fillRect(...place);
  };
  const fade = (top: number, bottom: number, colours: string[]) => {
    const it = brush.createLinearGradient(0, top, 0, bottom);
    colours.forEach((colour, n) => it.addColorStop(n / (colours.length - 1), colour));
    return it;
  };
  const shape = (colour: string, path: string, width = 0) => {
    Object.assign(brush, { fillStyle: colour, strokeStyle: colour, lineWidth: width });
    if (width) brush.stroke(new Path2D(path));
    else brush.fill(new Path2D(path));
  };
  let seed = 7;
  const chance = () => (seed = (seed * 16807) % 2147483647) / 2147483647;

  box(fade(0, 720, ["#17305c", "#57548c", "#d97b6f", "#ffd08a"]), 0, 0, 1600, 720);
  Object.assign(brush, { shadowColor: "#ffe9b8", shadowBlur: 120 });
  shape("#fff1c9", "M130 610a80 80 0 1 0 160 0a80 80 0 1 0-160 0");
  brush.shadowBlur = 0;
  shape("#6d5878", "M0 720V690Q200 640 420 700T900 680T1600 660V720");
  for (const x of [620, 1020]) {
    const legs = `M${x} 720V250M${x + 130} 720V250M${x} 440h130L${x} 260`;
    shape("#1d2540", `${legs}M${x - 230} 250h470`, 16);
    shape("#1d2540", `M${x} 250l40-150l90 150M${x - 200} 250L${x + 40} 100L${x + 230} 250`, 7);
  }
  shape("#1d2540", "M480 250v110M530 250v110", 3);
  box("#e4572e", 458, 360, 94, 42);
  const paints = ["#e4572e", "#2a7f9e", "#f2b134", "#3c8d6b", "#b23a48", "#e8e1d4"];
  for (let x = 460; x < 1220; x += 98) {
    for (let y = 602, top = 540 - chance() * 90; y > top; y -= 45) {
      box(paints[Math.floor(chance() * paints.length)], x, y, 94, 42);
      for (let rib = 8; rib < 90; rib += 11) box("#0002", x + rib, y + 4, 3, 34);
    }
  }
  shape("#e9e4dc", "M1270 646V440h-20v-36h170v36h-20V646");
  for (let n = 0; n < 16; n++)
    box(n % 3 ? "#ffc861" : "#39476b", 1286 + (n % 4) * 27, 460 + (n >> 2) * 44, 16, 16);
  box("#39476b", 1260, 413, 150, 14);
  shape("#141c33", "M300 620H440l20 26H1500l-30 114H400Z");
  box(fade(720, 1000, ["#8a6a80", "#27375e", "#101c38"]), 0, 720, 1600, 280);
  shape("#141c33", "M371 719H1481l-11 41H400Z");
  box("#9c2f35", 396, 752, 1076, 10);
  for (let n = 0; n < 260; n++) {
    const [y, sunny] = [725 + chance() * 275, n % 2 === 0];
    const x = sunny ? 170 + (chance() - 0.5) * (y - 620) : chance() * 1600;
    if (y > 768 || x < 280) box(sunny ? "#ffd08a70" : "#9db4e020", x, y, 30 + chance() * 70, 3);
  }
  return canvas.toDataURL("image/jpeg", 0.92).split(",")[1];
}
