import { createHash, randomBytes } from "node:crypto";
import { readFileSync, writeFileSync } from "node:fs";
import { crc32, deflateSync } from "node:zlib";
import { expect } from "@playwright/test";
import { barriers } from "./axe";
import { opened } from "./burglar";
import { begin } from "./pair";
import { type Phone, test } from "./phone";
import { scene } from "./scene";

const GROUP = "Night shift";
const PLACE = "51.9496N 4.1453E";
const digest = (bytes: Buffer) => createHash("sha256").update(bytes).digest("hex");

test("a photo goes upright and without its location, and leaves with its message", async ({
  harbor,
  phone,
}) => {
  const chidi = await harbor.member("chidi");
  const ada = await (await phone()).join(await harbor.invite("ada"));
  const bram = await (await phone()).join(await harbor.invite("bram"));
  await chidi(["create", GROUP, "ada", "bram"]);
  for (const who of [ada, bram]) await who.visit(GROUP);
  const original = fromACamera(await scene(ada.page));
  await hand(ada, "paste", "IMG_0042.jpeg", "image/jpeg", original);
  await ada.sees("No location is sent");
  expect(await barriers(ada)).toEqual([]);
  await ada.say("The Aurora");

  const shown = (who: Phone) => who.page.getByAltText("Photo: IMG_0042.jpg");
  for (const who of [ada, bram]) {
    await expect(shown(who)).toHaveJSProperty("naturalWidth", 1000);
    await expect(shown(who)).toHaveJSProperty("naturalHeight", 1600);
  }
  await shown(bram).click();
  expect(await barriers(bram)).toEqual([]);
  const saved = await downloaded(bram, /^Save/);
  for (const mark of [PLACE, "Exif"]) {
    expect([original.includes(mark), saved.includes(mark)]).toEqual([true, false]);
  }

  await bram.page.evaluate(() => navigator.serviceWorker.ready.then(() => {}));
  await bram.page.context().setOffline(true);
  await bram.page.reload();
  await expect(shown(bram)).toHaveJSProperty("naturalWidth", 1000);
  await bram.page.context().setOffline(false);

  const copies = async (who: Phone) =>
    (await opened(who.page))
      .filter(({ value }) => value.includes("JFIF"))
      .map(({ name }) => name.split("/")[0]);
  for (const who of [ada, bram]) expect(await copies(who)).toContain("file");
  await ada.act("The Aurora", "Delete for everyone", "Yes, delete it");
  for (const who of [ada, bram]) {
    await who.sees("This message was deleted");
    await expect(who.page.locator(".rows img")).toHaveCount(0);
    expect(await copies(who)).toEqual([]);
  }
});

test("a file of 25 MB waits offline, and arrives whole though a relay is killed", async ({
  harbor,
  phone,
}) => {
  const chidi = await harbor.member("chidi");
  const ada = await (await phone()).join(await harbor.invite("ada"), "east");
  const bram = await (await phone()).join(await harbor.invite("bram"), "west");
  await chidi(["create", GROUP, "ada", "bram"]);
  for (const who of [ada, bram]) await who.visit(GROUP);
  const content = randomBytes(25 * 2 ** 20);
  const attach = (name: string, bytes: Buffer) => {
    writeFileSync(`${harbor.dir}/${name}`, bytes);
    return ada.page.getByLabel("Attach photos or files").setInputFiles(`${harbor.dir}/${name}`);
  };
  await attach("more.bin", Buffer.concat([content, Buffer.of(0)]));
  await ada.glimpses("larger than the 25 MB allowed");

  await ada.page.evaluate(() => navigator.serviceWorker.ready.then(() => {}));
  await ada.page.context().setOffline(true);
  await ada.sees(/^\s*Offline/);
  await hand(ada, "drop", "wrong.txt", "text/plain", Buffer.from("Not this one"));
  await ada.tap("Send");
  await ada.tap("Stop sending wrong.txt");
  await attach("manifest.bin", content);
  await ada.say("The manifest");
  await ada.say("After it");
  await expect(ada.page.locator(".sending")).toHaveCount(2);
  await ada.page.reload();
  await ada.sees("manifest.bin");
  expect(await barriers(ada)).toEqual([]);
  await ada.page.context().setOffline(false);
  await ada.glimpses("manifest.bin");
  await harbor.kill("east");
  await bram.reads(["The manifest", "After it"]);
  expect(digest(await downloaded(bram, "Download manifest.bin"))).toBe(digest(content));
  await expect(bram.page.locator(".file")).toHaveCount(1);
  await expect(ada.page.getByText("wrong.txt")).toHaveCount(0);
  const [{ record }] = await chidi(["search", GROUP, "manifest"]);
  await chidi(["save", GROUP, `${record}`, `${harbor.dir}/saved.bin`]);
  expect(digest(readFileSync(`${harbor.dir}/saved.bin`))).toBe(digest(content));
});

// Bug VD6.
test("a photo goes as it is if the browser spoils what is drawn", async ({ harbor, phone }) => {
  const chidi = await harbor.member("chidi");
  const ada = await (await phone()).join(await harbor.invite("ada"));
  await chidi(["create", GROUP, "ada"]);
  await ada.visit(GROUP);
  const original = await scene(ada.page);
  await ada.page.evaluate(() => {
    OffscreenCanvasRenderingContext2D.prototype.getImageData = () => new ImageData(4, 4);
  });
  await hand(ada, "paste", "quay.jpg", "image/jpeg", original);
  await ada.sees("May say where it was taken");
});

// Bug YF1.
test("a video goes without its location", async ({ harbor, phone }) => {
  const { ada, eve, said } = await begin(harbor, await phone());
  const boxed = (name: string, body: Buffer) => {
    const box = Buffer.concat([Buffer.from(`....${name}`, "latin1"), body]);
    return (box.writeUInt32BE(box.length), box);
  };
  const buffer = Buffer.concat([
    boxed("ftyp", Buffer.from("qt  ")),
    boxed("mdat", Buffer.from("the frames")),
    boxed(
      "moov",
      Buffer.concat([
        boxed("mvhd", Buffer.alloc(100)),
        boxed("udta", boxed("\xa9xyz", Buffer.from(PLACE))),
      ]),
    ),
  ]);
  const file = { name: "quay.mov", mimeType: "video/quicktime", buffer };
  await ada.page.getByLabel("Attach photos or files").setInputFiles(file);
  await ada.sees("quay.mov");
  await ada.say("The quay");
  await ada.reads(["The quay"]);
  await eve(["save", GROUP, String((await said())[0].record), `${harbor.dir}/quay.mov`]);
  const saved = readFileSync(`${harbor.dir}/quay.mov`);
  expect([saved.length, saved.includes("the frames"), saved.includes(PLACE)]).toEqual([
    buffer.length,
    true,
    false,
  ]);
});

test("a hostile file is never shown, whatever it is called", async ({ harbor, phone }) => {
  const chidi = await harbor.member("chidi");
  const ada = await (await phone()).join(await harbor.invite("ada"));
  await chidi(["create", GROUP, "ada"]);
  await ada.visit(GROUP);
  const svg = `<svg xmlns="http://www.w3.org/2000/svg" onload="throw 1"><rect width="9" height="9"/></svg>`;
  const honest = await scene(ada.page);
  const bomb = Buffer.from(honest);
  bomb.writeUInt32BE(0x2328_2328, bomb.indexOf(Buffer.of(0xff, 0xc0)) + 5);
  const files = {
    "drawing.svg": svg,
    "disguised.png": svg,
    "<img src=x onerror=throw>.html": "<script>throw 1</script>",
    "81 megapixels.jpg": bomb,
    "honest.jpg": honest,
  };
  for (const [name, content] of Object.entries(files)) {
    writeFileSync(`${harbor.dir}/${name}`, content);
    await chidi(["attach", GROUP, `${harbor.dir}/${name}`]);
  }
  // A file is looked at only once it is in view.
  for (const index of Object.keys(files).keys()) {
    const row = ada.page.locator(".rows [data-position]:has(.file, .photo)").nth(index);
    await row.scrollIntoViewIfNeeded();
  }
  await expect(ada.page.getByAltText("Photo: honest.jpg")).toHaveJSProperty("naturalWidth", 1600);
  await expect(ada.page.locator(".rows .file")).toHaveCount(4);
  await expect(ada.page.locator(".rows img")).toHaveCount(1);
  expect(String(await downloaded(ada, "Download drawing.svg"))).toBe(svg);
  expect(ada.page.context().pages()).toHaveLength(1);
});

test("a small file with very many pixels is shown only when asked for", async ({
  harbor,
  phone,
}) => {
  const eve = await harbor.member("eve");
  const ada = await (await phone()).join(await harbor.invite("ada"));
  await eve(["create", GROUP, "ada"]);
  await ada.visit(GROUP);
  const shown = (name: string) => ada.page.getByAltText(`Photo: ${name}`);
  const attach = (name: string, width: number) => {
    writeFileSync(`${harbor.dir}/${name}`, blackSquare(width));
    return eve(["attach", GROUP, `${harbor.dir}/${name}`]);
  };
  await attach("vast.png", 4000);
  // The app has looked at it once it has a copy, and has stopped fetching.
  await expect
    .poll(async () => (await opened(ada.page)).some((it) => it.name.startsWith("file/")))
    .toBe(true);
  await expect(ada.page.getByRole("button", { name: "Stop downloading" })).toHaveCount(0);
  await attach("plain.png", 800);
  await expect(shown("plain.png")).toHaveJSProperty("naturalWidth", 800);
  expect(await shown("vast.png").count()).toBe(0);
  await ada.tap("Download vast.png");
  await expect(shown("vast.png")).toHaveJSProperty("naturalWidth", 4000);
});

/** A PNG with one bit for each pixel. */
function blackSquare(width: number): Buffer {
  const word = (number: number) => Buffer.from(number.toString(16).padStart(8, "0"), "hex");
  const chunk = (type: string, ...data: Buffer[]) => {
    const body = Buffer.concat([Buffer.from(type), ...data]);
    return [word(body.length - 4), body, word(crc32(body))];
  };
  return Buffer.concat([
    Buffer.from("89504e470d0a1a0a", "hex"),
    ...chunk("IHDR", word(width), word(width), Buffer.of(1, 0, 0, 0, 0)),
    ...chunk("IDAT", deflateSync(Buffer.alloc(width * (1 + width / 8)))),
    ...chunk("IEND"),
  ]);
}

/** Pastes or drops a file. */
async function hand(
  { page }: Phone,
  how: "paste" | "drop",
  name: string,
  type: string,
  bytes: Buffer,
) {
  await page.getByRole("textbox", { name: "Message" }).evaluate(
    (box, [how, name, type, bytes]) => {
      const data = new DataTransfer();
      data.items.add(
        new File([Uint8Array.from(atob(bytes), (it) => it.charCodeAt(0))], name, { type }),
      );
      box.dispatchEvent(
        how === "paste"
          ? new ClipboardEvent(how, { clipboardData: data, bubbles: true })
          : new DragEvent(how, { dataTransfer: data, bubbles: true }),
      );
    },
    [how, name, type, bytes.toString("base64")],
  );
}

async function downloaded(who: Phone, button: string | RegExp) {
  const [download] = await Promise.all([who.page.waitForEvent("download"), who.tap(button)]);
  return readFileSync(await download.path());
}

/** Adds Exif data that says where it was taken, and that the camera was on its side. */
function fromACamera(jpeg: Buffer): Buffer {
  const tiff = [
    "4d4d002a 00000008 0002",
    "0112 0003 00000001 00060000", // Orientation
    "8825 0004 00000001 00000026 00000000", // Where the GPS fields are
    "0001 001c 0007 00000010 00000038 00000000", // The name of the area
  ];
  const fields = Buffer.from(tiff.join("").replaceAll(" ", ""), "hex");
  const exif = Buffer.concat([Buffer.from("Exif\0\0"), fields, Buffer.from(PLACE)]);
  return Buffer.concat([
    jpeg.subarray(0, 2),
    Buffer.of(0xff, 0xe1, 0, exif.length + 2),
    exif,
    jpeg.subarray(2),
  ]);
}
