// What a picture shows arrives, and nothing else that its file holds.

import { readFileSync } from "node:fs";
import { expect, type Page } from "@playwright/test";
import { begin, box, GROUP } from "./pair";
import { type Phone, test } from "./phone";

/** Each file in tests/pictures has this in its metadata. Those that move go from white to black. */
const PLACE = "51.9496N 4.1453E";
const sample = (name: string) => readFileSync(`tests/pictures/${name}`);

const attach = ({ page }: Phone, files: Record<string, Buffer>) =>
  page
    .getByLabel("Attach photos or files")
    .setInputFiles(Object.entries(files).map(([name, buffer]) => ({ name, buffer, mimeType: "" })));

async function blank(page: Page, width: number, height: number, type: string) {
  const draw = ({ width, height, type }: { width: number; height: number; type: string }) => {
    const canvas = Object.assign(document.createElement("canvas"), { width, height });
    canvas.getContext("2d")!.fillRect(0, 0, width, height);
    return canvas.toDataURL(type).split(",")[1];
  };
  return Buffer.from(await page.evaluate(draw, { width, height, type }), "base64");
}

/** Has a JPEG say that it lies on its side, and where it was taken, both in its Exif and after its end. */
function turned(jpeg: Buffer) {
  const directory = Buffer.from("49492a00080000000100120103000100000006000000" + "00000000", "hex");
  const exif = Buffer.concat([Buffer.from("Exif\0\0"), directory, Buffer.from(PLACE)]);
  const header = Buffer.of(0xff, 0xd8, 0xff, 0xe1, 0, exif.length + 2);
  return Buffer.concat([header, exif, jpeg.subarray(2), Buffer.from(PLACE)]);
}

/** Runs in the page. Gives a picture's width, and the top left pixel of each frame. */
async function inspect([encoded, type]: string[]) {
  const data = Uint8Array.from(atob(encoded), (it) => it.charCodeAt(0));
  const decoder = new ImageDecoder({ data, type });
  await Promise.all([decoder.tracks.ready, decoder.completed]);
  let [width, corners] = [0, [] as string[]];
  for (let frameIndex = 0; frameIndex < decoder.tracks.selectedTrack!.frameCount; frameIndex++) {
    const { image } = await decoder.decode({ frameIndex });
    const brush = new OffscreenCanvas(1, 1).getContext("2d")!;
    brush.drawImage(image, 0, 0, 1, 1, 0, 0, 1, 1);
    const [red, , , alpha] = brush.getImageData(0, 0, 1, 1).data;
    corners.push(alpha < 128 ? "clear" : red < 128 ? "black" : "white");
    width = image.displayWidth;
    image.close();
  }
  return { width, corners };
}

test("a picture keeps its detail, transparency and movement, and loses its metadata", async ({
  harbor,
  phone,
}) => {
  const { ada, eve } = await begin(harbor, await phone());
  const { page } = ada;
  const moving = { width: 16, corners: ["white", "black"] };
  const still = (width: number) => ({ width, corners: ["black"] });
  for (const [name, original, type, expected] of [
    ["sign.webp", sample("sign.webp"), "image/png", { width: 90, corners: ["clear"] }],
    ["moving.png", sample("moving.png"), "image/png", moving],
    ["moving.webp", sample("moving.webp"), "image/webp", moving],
    ["moving.gif", sample("moving.gif"), "image/gif", moving],
    ["moving.avif", sample("moving.avif"), "image/png", moving],
    ["photo.webp", await blank(page, 3000, 2000, "image/webp"), "image/jpeg", still(2560)],
    ["scrolled.jpg", await blank(page, 1080, 9000, "image/jpeg"), "image/jpeg", still(1080)],
    // Bug YC5.
    ["long.jpg", await blank(page, 1440, 14_000, "image/jpeg"), "image/jpeg", still(1440)],
    ["side.jpg", turned(await blank(page, 20_000, 1080, "image/jpeg")), "image/jpeg", still(1080)],
    ["endless.png", await blank(page, 300, 32_500, "image/png"), "image/png", still(300)],
  ] as const) {
    await attach(ada, { [name]: original });
    await ada.say(name);
    await expect(ada.saved().last()).toHaveText(name);
    const { record } = (await eve(["read", GROUP, "--all"])).findLast((it) => it.file);
    await eve(["save", GROUP, `${record}`, `${harbor.dir}/${name}`]);
    const got = readFileSync(`${harbor.dir}/${name}`);
    const seen = await page.evaluate(inspect, [got.toString("base64"), type]).catch(String);
    expect.soft(seen, name).toEqual(expected);
    expect.soft(got.includes(PLACE), name).toBe(false);
  }

  await page.getByAltText("Photo: endless.png").click();
  const shown = page.getByRole("dialog").locator("img");
  await expect.poll(async () => (await shown.boundingBox())?.width).toBe(300);
});

test("pasted words stay words, and a pasted picture a picture", async ({ harbor, phone }) => {
  const permissions = ["clipboard-read", "clipboard-write"];
  const { ada } = await begin(harbor, await phone({ permissions }));
  const paste = async (text: Record<string, string>) => {
    await box(ada).fill("");
    await ada.page.evaluate(async (text) => {
      const canvas = new OffscreenCanvas(9, 9);
      canvas.getContext("2d");
      const picture = await canvas.convertToBlob();
      await navigator.clipboard.write([new ClipboardItem({ ...text, "image/png": picture })]);
    }, text);
    await box(ada).press("ControlOrMeta+V");
  };
  const address = "https://example.org/crane.png";
  for (const [words, html] of [
    ["Crane 4", "<td>Crane 4</td>"],
    ["Crane 5", ""],
    [address, `<td>${address}</td>`],
  ]) {
    await paste({ "text/plain": words, ...(html && { "text/html": html }) });
    await expect(box(ada)).toHaveValue(words);
  }
  await paste({ "text/plain": address, "text/html": `<img alt="Crane">` });
  await expect(ada.page.locator(".tray .file")).toHaveCount(1);
  await paste({ "text/plain": "/home/ada/image.png" });
  await expect(ada.page.locator(".tray .file")).toHaveCount(2);
  await expect(box(ada)).toHaveValue("");
});

test("a cancelled file is no failure, and its caption and reply are kept", async ({
  harbor,
  phone,
}) => {
  const { ada, eve } = await begin(harbor, await phone());
  const [{ record }] = await eve(["send", GROUP, "Which crane?"]);
  const send = async (caption: string, ...names: string[]) => {
    await attach(ada, Object.fromEntries(names.map((name) => [name, Buffer.from(name)])));
    await ada.say(caption);
    await expect(ada.page.locator(".sending").last()).toContainText(names.at(-1)!);
  };
  await ada.act("Which crane?", "Reply");
  await ada.page.context().setOffline(true);
  await send("This one", "a.txt", "b.txt", "c.txt");
  await send("Wrong file", "d.txt");
  await send("", "e.txt");
  for (const name of ["b.txt", "a.txt", "d.txt"]) {
    await ada.tap(`Stop sending ${name}`);
    await expect(ada.page.getByText(name)).toHaveCount(0);
  }
  await expect(box(ada)).toHaveValue("Wrong file");
  await ada.page.context().setOffline(false);
  await expect(ada.page.locator(".sending")).toHaveCount(0);
  await expect(ada.page.locator(".failed, .remark.alarm")).toHaveCount(0);
  const said = (await eve(["read", GROUP, "--all"])).filter((it) => it.file);
  expect(said.map((it) => [it.file.name, it.text, it.reply_to ?? null])).toEqual([
    ["c.txt", "This one", record],
    ["e.txt", "", null],
  ]);
});
