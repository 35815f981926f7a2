// What the storage limit deletes, and in which order.

import { randomBytes } from "node:crypto";
import { readFileSync, writeFileSync } from "node:fs";
import { expect } from "@playwright/test";
import { opened } from "./burglar";
import type { Harbor } from "./harbor";
import { deviceWorker, type Phone, test } from "./phone";

/** Ada has accepted Eve's groups, Busy and Quiet. */
async function begin(harbor: Harbor, browser: Phone) {
  const eve = await harbor.member("eve");
  const ada = await browser.join(await harbor.invite("ada"));
  await eve(["create", "Busy", "ada"]);
  await ada.visit("Busy");
  await ada.tap("Accept");
  await expect(ada.page.getByRole("region", { name: "Request" })).toHaveCount(0);
  await eve(["create", "Quiet", "ada"]);
  await ada.visit("Quiet");
  return { eve, ada };
}

/** The page offers no limit as small as this. */
function limitTo1MB({ page }: Phone) {
  const data = { order: "call", ticket: "", name: "limit", args: { bytes: 1e6 } };
  return deviceWorker(page).evaluate(
    (data) => dispatchEvent(new MessageEvent("message", { data })),
    data,
  );
}

const copies = async ({ page }: Phone) =>
  (await opened(page)).filter(({ name }) => name.startsWith("file/")).length;

test("downloads push out copies, and no message", async ({ harbor, phone }) => {
  const { eve, ada } = await begin(harbor, await phone());
  await limitTo1MB(ada);
  const names = ["a.bin", "b.bin", "c.bin", "d.bin"];
  for (const name of names) {
    // The last has no room at all, and arrives nonetheless.
    const content = randomBytes(name === "d.bin" ? 1_100_000 : 400_000);
    writeFileSync(`${harbor.dir}/${name}`, content);
    await eve(["attach", "Quiet", `${harbor.dir}/${name}`, name]);
    const download = ada.page.waitForEvent("download");
    await ada.tap(`Download ${name}`);
    expect(readFileSync(await (await download).path()).equals(content)).toBe(true);
    await expect.poll(() => copies(ada)).toBe([1, 2, 2, 0][names.indexOf(name)]);
  }
  await ada.reads(names);
});

test("a failed file is kept, and pushes out no message", async ({ harbor, phone }) => {
  const { eve, ada } = await begin(harbor, await phone());
  await limitTo1MB(ada);
  await eve(["send", "Busy", "Before"]);
  await ada.offline(async () => {
    const file = { name: "plan.bin", mimeType: "text/plain", buffer: randomBytes(1_100_000) };
    await ada.page.getByLabel("Attach photos or files").setInputFiles(file);
    await ada.sees("plan.bin");
    await ada.say("The plan");
    await ada.sees("Waiting for a connection");
    await eve(["policy", "Quiet", "--post", "admins"]);
  });
  await expect(ada.page.locator(".failed")).toHaveCount(1);
  await eve(["send", "Busy", "After"]);
  await ada.visit("Busy");
  await ada.reads(["Before", "After"]);
  expect(await copies(ada)).toBe(1);
});

test("the oldest by time go first, and leave a search's hits", async ({ harbor, phone }) => {
  const { eve, ada } = await begin(harbor, await phone());
  await ada.visit();
  const lines = Array.from({ length: 1500 }, (_, n) => `Cargo ${n}. ${"word ".repeat(200)}`);
  await ada.offline(async () => {
    await eve(["send", "Busy"], ["Rare and old", ...lines, "The end"].join("\n"));
    await eve(["send", "Quiet", "Rare and new"]);
  });
  await ada.sees("eve: The end");
  await ada.page.getByRole("searchbox").fill("rare");
  await expect(ada.page.locator(".hit")).toHaveCount(2);
  await limitTo1MB(ada);
  await expect
    .poll(() => opened(ada.page).then((all) => all.some((it) => it.value.includes("Cargo 500."))))
    .toBe(false);
  await expect(ada.page.locator(".hit")).toHaveText([/Rare and new/]);
});
