// Typed words are never lost, moved, merged or sent unasked.

import { rmSync, writeFileSync } from "node:fs";
import { expect } from "@playwright/test";
import { barriers } from "./axe";
import { begin, box, button, GROUP } from "./pair";
import { deviceWorker, Phone, test } from "./phone";
import { photograph, scan } from "./scanner";

const file = (name: string, buffer = Buffer.from(name)) => ({ name, mimeType: "", buffer });
const attach = (who: Phone) => who.page.getByLabel("Attach photos or files", { exact: true });

async function chooseLifetime(ada: Phone, label: string) {
  await ada.manage(GROUP);
  await ada.page.getByLabel("Disappearing messages").selectOption(label);
  await ada.visit(GROUP);
}

// Bugs WT2, WT9 and WT10.
test("a corrected message keeps its place, reply and lifetime", async ({ harbor, phone }) => {
  const { ada, eve, said, lifetimes } = await begin(harbor, await phone());
  const [{ record: first }] = await eve(["send", GROUP, "Which bay?"]);
  const [{ record: second }] = await eve(["send", GROUP, "Who lifts?"]);
  await ada.reads(["Which bay?", "Who lifts?"]);
  const correction = ada.page.getByLabel("Correction");
  await ada.offline(async () => {
    await chooseLifetime(ada, "1 hour");
    await ada.act("Which bay?", "Reply");
    await ada.say("Unhook bay 4");
    await chooseLifetime(ada, "Off");
    await ada.say("Then lift");
    await ada.act("Who lifts?", "Reply");
    await box(ada).fill("I do");
    await button(ada, "Correct").first().click();
    await correction.fill("Unhook bay");
    await ada.sees("Waiting for your correction");
    expect(await barriers(ada)).toEqual([]);
  });
  await ada.page.reload();
  await eve(["send", GROUP, "Well?"]);
  await ada.reads(["Which bay?", "Who lifts?", "Well?"]);
  await expect(correction).toHaveValue("Unhook bay");
  await correction.fill("Unhook bay 5");
  await ada.tap("Send it");
  await expect(box(ada)).toHaveValue("I do");
  await ada.tap("Send");
  await ada.reads(["Which bay?", "Who lifts?", "Well?", "Unhook bay 5", "Then lift", "I do"]);
  expect((await said()).slice(3)).toMatchObject([
    { text: "Unhook bay 5", reply_to: first },
    { text: "Then lift" },
    { text: "I do", reply_to: second },
  ]);
  expect((await lifetimes()).slice(3)).toEqual([3600, null, null]);

  await test.step("a leave does not wait for a correction, or send half of it", async () => {
    await ada.offline(async () => {
      await ada.say("Goodbye");
      await ada.tap("Correct");
      await correction.fill("Good");
      await ada.manage(GROUP);
      for (const name of ["Leave group", "Leave"]) await ada.tap(name);
    });
    await ada.sees("You are no longer in this group");
    await ada.visit(GROUP);
    await expect(ada.page.locator(".failed .words")).toHaveText("Good");
    expect(await said()).toHaveLength(6);
  });
});

/** Runs in the page or the worker. Files are not read until `release` is called there. */
function holdReads() {
  const { arrayBuffer } = Blob.prototype;
  const released = new Promise((release) => Object.assign(self, { release }));
  Blob.prototype.arrayBuffer = async function () {
    await released;
    return arrayBuffer.call(this);
  };
}

// Bug VA4.
test("what is sent behind a slow file is not overtaken", async ({ harbor, phone }) => {
  const { ada, lifetimes } = await begin(harbor, await phone());
  await chooseLifetime(ada, "1 hour");
  await attach(ada).setInputFiles([file("one.bin"), file("two.bin")]);
  await ada.sees("two.bin");
  await box(ada).fill("The videos");
  await expect(button(ada, "Send")).toBeEnabled();
  const readers: { evaluate(script: string): Promise<unknown> }[] = [
    ada.page,
    deviceWorker(ada.page),
  ];
  for (const it of readers) await it.evaluate(`(${holdReads})()`);
  await ada.tap("Send");
  await ada.say("Gate code 4411");
  await ada.follow(ada.page.getByTitle("Group details"));
  await ada.page.getByLabel("Disappearing messages").selectOption("Off");
  for (const it of readers) await it.evaluate("release()");
  await ada.visit(GROUP);
  await ada.reads(["The videos", "Gate code 4411"]);
  expect(await lifetimes()).toEqual([3600, 3600, 3600]);
});

// Bug WK12.
test("a takeover leaves words and files either queued or unsent", async ({ harbor, installed }) => {
  const { ada, said } = await begin(harbor, await installed());
  await attach(ada).setInputFiles([file("one.bin"), file("two.bin")]);
  await ada.sees("two.bin");
  await box(ada).fill("The videos");
  // The page hears nothing more, as if it had been displaced just as the message was saved.
  await deviceWorker(ada.page).evaluate(() => {
    const { postMessage } = self;
    self.postMessage = (news: any[]) => news[0].news === "standing" && postMessage(news);
  });
  await ada.tap("Send");
  await expect.poll(async () => (await said()).length).toBeGreaterThan(0);
  await ada.say("And a word more");
  const other = new Phone(await ada.page.context().newPage());
  await other.page.goto(ada.page.url());
  await other.tap("Use it here");
  await expect(other.page.locator("[data-position] .file")).toHaveCount(2);
  await expect(box(other)).toHaveValue("");
  await expect(other.page.locator(".tray .file")).toHaveCount(0);
  await expect(ada.page.getByLabel("may not have been sent")).toHaveValue(/And a word more/);

  // Bug WK13.
  await other.page.close();
  await ada.sees("The other tab has been closed");
});

// Bugs VA16, WT12 and WT14.
test("a reply follows its message, and stays a reply if that goes", async ({ harbor, phone }) => {
  const { ada, eve, said } = await begin(harbor, await phone());
  const [{ record }] = await eve(["send", GROUP, "Berth 4?"]);
  await ada.act("Berth 4?", "Reply");
  await box(ada).fill("No");
  await ada.act("Berth 4?");
  await eve(["edit", GROUP, `${record}`, "Berth 9?"]);
  await expect(ada.page.locator(".excerpt")).toHaveText("Berth 9?");
  await expect(ada.page.locator(".intent")).toContainText("Berth 9?");
  await ada.tap("Close");
  await eve(["delete", GROUP, `${record}`]);
  await ada.sees("Replying to a message that has gone");
  await ada.page.reload();
  await ada.sees("Replying to a message that has gone");
  await ada.say("No");
  await ada.sees("A message that was deleted");
  expect((await said()).at(-1)).toMatchObject({ text: "No", reply_to: record });
});

// Bugs VA5, VA10, VA4 and WT14.
test("a file is judged and kept as it was attached", async ({ harbor, phone }) => {
  const { ada, said } = await begin(harbor, await phone());
  const path = `${harbor.dir}/IMG_0003`;
  writeFileSync(path, "\0\0\0\x18ftypheic and a location");
  await attach(ada).setInputFiles(path);
  await ada.sees("May say where it was taken");
  rmSync(path);
  await ada.say("A caption");
  await ada.act("A caption", "Edit");
  await ada.say("");
  await expect.poll(said).toMatchObject([{ text: "", file: { name: "IMG_0003" } }]);

  await test.step("files that cannot all be queued stay together", async () => {
    const paths = [1, 2, 3, 4, 5].map((n) => `${harbor.dir}/${n}.bin`);
    for (const path of paths) writeFileSync(path, Buffer.alloc(21 << 20));
    await attach(ada).setInputFiles(paths);
    await ada.say("Five videos");
    await ada.glimpses("send fewer files");
    await expect(ada.page.locator(".tray .file")).toHaveCount(5);
    await expect(box(ada)).toHaveValue("Five videos");
  });
});

// Bugs VA13 and VA17.
test("a queued edit is searched, and yields to a later one", async ({ harbor, phone }) => {
  const { ada, said } = await begin(harbor, await phone());
  await ada.visit("You and your devices");
  await ada.tap("Link a device");
  const { pixels, size } = await ada.page.locator("svg.qr").evaluate(photograph);
  const laptop = await (await phone()).join(await ada.readPasscode(scan(pixels, size)!));
  await laptop.visit(GROUP);
  await ada.page.reload();
  await ada.visit(GROUP);
  await ada.say("Berth four");
  for (const who of [ada, laptop]) await who.reads(["Berth four"]);
  await ada.offline(async () => {
    await ada.act("Berth four", "Edit");
    await ada.say("Berth five");
    await ada.reads(["Berth five"]);
    await ada.visit(GROUP, "Search this group");
    const search = ada.page.getByRole("searchbox").last();
    await search.fill("five");
    await ada.sees("You: Berth five");
    await search.fill("four");
    await ada.sees("Nothing found");
    await ada.visit(GROUP);
    await laptop.act("Berth four", "Edit");
    await laptop.say("Berth nine");
    await expect.poll(said).toMatchObject([{ text: "Berth nine" }]);
  });
  await ada.sees("you edited that message later, on another device");
  await expect(ada.page.locator(".failed .words")).toHaveText("Berth five");
  expect(await said()).toMatchObject([{ text: "Berth nine" }]);
});

// Bug WK7.
test("a message that fails far from the end of its chat is pointed to", async ({
  harbor,
  phone,
}) => {
  const { ada, eve } = await begin(harbor, await phone());
  await ada.offline(async () => {
    await eve(["remove", GROUP, "ada"]);
    await ada.say("On my way");
    await ada.visit();
  });
  await expect(ada.page.getByLabel("Has a failure")).toBeVisible();
  await eve(["add", GROUP, "ada"]);
  await eve(["send", GROUP], "Crate\n".repeat(200));
  await ada.sees("eve: Crate");
  await expect(ada.page.getByLabel("Has a failure")).toBeVisible();
  await ada.visit(GROUP);
  await ada.sees("A message of yours has failed");
  await ada.follow(ada.page.getByRole("link", { name: "Show it" }));
  await expect(ada.page.locator(".failed")).toBeInViewport();
  await ada.tap("Send again");
  await ada.visit();
  await ada.sees("You: On my way");
  await expect(ada.page.getByLabel("Has a failure")).toHaveCount(0);
});

// Bug WK7.
test("a reply goes although its writer has yet to read of being removed and added again", async ({
  harbor,
  phone,
}) => {
  const { ada, eve, said } = await begin(harbor, await phone());
  await ada.offline(async () => {
    await eve(["remove", GROUP, "ada"]);
    await eve(["add", GROUP, "ada"]);
    await eve(["send", GROUP], "Crate\n".repeat(200));
    await ada.page.reload();
    await ada.say("On my way");
  });
  await expect.poll(async () => JSON.stringify(await said())).toContain("On my way");
});
