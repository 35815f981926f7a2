import { randomBytes } from "node:crypto";
import { readFileSync, writeFileSync } from "node:fs";
import { expect } from "@playwright/test";
import { barriers } from "./axe";
import { begin, box, GROUP } from "./pair";
import { test } from "./phone";

test("two people have one direct conversation, which either can end and start again", async ({
  harbor,
  phone,
}) => {
  const bram = await (await phone()).join(await harbor.invite("bram"));
  const ada = await harbor.member("ada");
  const open = bram.page.getByRole("link", { name: "ada Direct" });
  await ada(["create", "Quay", "bram"]);
  await bram.visit("Quay");
  await bram.tap("Accept");

  await bram.offline(async () => {
    await ada(["send", "@bram", "Are you there?"]);
    await bram.visit("Write to someone");
    await bram.page.getByRole("searchbox", { name: "Find people" }).fill("ada");
    await bram.tap("ada");
    await bram.say("On my way");
  });
  await bram.reads(["Are you there?", "On my way"]);
  await expect.poll(() => ada(["search", "@bram", "way"])).toHaveLength(1);
  await bram.visit();
  await expect(open).toHaveCount(1);

  await ada(["leave", "@bram"]);
  await bram.visit("ada Ended");
  await bram.sees("This conversation has ended");
  await bram.tap("Write to them again");
  await bram.say("One more thing");
  await bram.reads(["One more thing"]);
  await expect.poll(() => ada(["search", "@bram", "thing"])).toHaveLength(1);
  await bram.visit();
  await expect(open).toHaveCount(1);

  await bram.manage("ada Direct");
  await expect(bram.page.getByRole("link", { name: "Members" })).toHaveCount(0);
  await bram.tap("Block");
  await bram.tap("Block them");
  await expect(bram.page.getByRole("link", { name: "ada Ended" })).toHaveCount(2);
});

test("it is opened from a member, a message or a search, and a block refuses it", async ({
  harbor,
  phone,
}) => {
  const bram = await (await phone()).join(await harbor.invite("bram"));
  const [ada, cleo, dan] = await Promise.all(["ada", "cleo", "dan"].map((it) => harbor.member(it)));
  const heading = bram.page.locator("main h1");
  await ada(["create", "Quay", "bram", "cleo"]);
  await ada(["send", "Quay", "Who can cover?"]);
  await bram.visit("Quay");
  await bram.tap("Accept");

  await bram.act("Who can cover?", "Write to ada");
  await expect(heading).toHaveText("ada");
  await bram.say("I can");
  await bram.reads(["I can"]);
  expect(await ada(["search", "@bram", "I can"])).toHaveLength(1);

  await bram.manage("Quay", "Members");
  expect(await barriers(bram)).toEqual([]);
  await bram.tap("Write to cleo");
  await expect(heading).toHaveText("cleo");
  await bram.say("Hello");
  await bram.reads(["Hello"]);
  expect(await cleo(["search", "@bram", "Hello"])).toHaveLength(1);

  await dan(["block", "bram"]);
  await bram.visit();
  await bram.page.getByRole("searchbox").fill("da");
  await bram.tap("Look for a person by this name");
  await bram.sees("dan");
  expect(await barriers(bram)).toEqual([]);
  await bram.tap("dan");
  await bram.sees("has blocked you");
  await dan(["unblock", "bram"]);
  await bram.tap("dan");
  await expect(heading).toHaveText("dan");
});

test("tapping a name shows the other person nothing until a message is sent", async ({
  harbor,
  phone,
}) => {
  const bram = await (await phone()).join(await harbor.invite("bram"));
  const ada = await harbor.member("ada");
  await bram.visit("Write to someone");
  await bram.page.getByRole("searchbox", { name: "Find people" }).fill("ada");
  await bram.tap("ada");
  await expect(bram.page.getByRole("heading", { name: "ada" })).toBeVisible();
  await bram.visit();
  await bram.sees("No groups yet");
  expect(await ada(["groups"])).toEqual([]);

  await bram.page.goBack();
  await bram.page.reload();
  await bram.say("Hello");
  await expect.poll(() => ada(["requests"])).toHaveLength(1);
});

test("a conversation begun with no signal goes on after the relays have started cold", async ({
  harbor,
  phone,
}) => {
  const bram = await (await phone()).join(await harbor.invite("bram"));
  const ada = await harbor.member("ada");
  await ada(["create", "Quay", "bram"]);
  await bram.visit("Quay");
  await bram.tap("Accept");

  let guessed = "";
  await bram.offline(async () => {
    await harbor.cutPower();
    await bram.visit("Write to someone");
    await bram.page.getByRole("searchbox", { name: "Find people" }).fill("ada");
    await bram.tap("ada");
    await bram.say("On my way");
    guessed = bram.page.url();
  });
  await expect(bram.page).not.toHaveURL(guessed);
  await bram.say("At the gate");
  await expect.poll(() => ada(["groups"])).toHaveLength(2);
  await expect.poll(() => ada(["search", "@bram", "gate"])).toHaveLength(1);
  expect(await ada(["search", "@bram", "way"])).toHaveLength(1);
  await bram.reads(["On my way", "At the gate"]);
});

test("a direct message waits for someone who has yet to enrol", async ({ harbor, phone }) => {
  const invitation = await harbor.invite("cleo");
  const bram = await (await phone()).join(await harbor.invite("bram"));
  await bram.visit("Write to someone");
  await bram.tap("cleo No device yet");
  await bram.say("Welcome");
  await bram.sees("has no device yet");

  const cleo = await (await phone()).join(invitation);
  await cleo.visit("bram Direct");
  await cleo.sees("This is from bram");
  await cleo.reads(["Welcome"]);
});

test("a direct conversation is opened by a push, found by name, outlasts a relay and is deleted", async ({
  harbor,
  phone,
}) => {
  const bram = await (await phone()).join(await harbor.invite("bram"));
  const ada = await harbor.member("ada");
  const { page } = bram;
  await ada(["name", "Adaeze Obi"]);

  await test.step("a push that comes before the conversation waits for it", async () => {
    await bram.offline(async () => {
      const [{ record }] = await ada(["send", "@bram", "Can you cover?"]);
      const [{ group }] = await ada(["groups"]);
      await page.evaluate((to) => (location.hash = to), `#group=${group}&record=${record}`);
      await bram.sees("Waiting for the message");
      await bram.sees("Offline");
      expect(await barriers(bram)).toEqual([]);
    });
    await expect(page.locator(".marked .words")).toHaveText("Can you cover?");
    await bram.sees("This conversation starts here");
    await bram.tap("Accept");
  });

  await test.step("it shows the display name, and is found by it", async () => {
    await expect(page.locator("main h1")).toHaveText("ada Adaeze Obi");
    expect(await barriers(bram)).toEqual([]);
    await bram.manage("ada ~Adaeze Obi Direct");
    await bram.sees("Adaeze Obi");
    expect(await barriers(bram)).toEqual([]);
    await bram.visit();
    await page.getByRole("searchbox").fill("obo");
    await bram.sees("Nothing found");
    await page.getByRole("searchbox").fill("obi");
    await bram.sees("Adaeze Obi");
    expect(await barriers(bram)).toEqual([]);
    await page.getByRole("searchbox").fill("");
  });

  await test.step("texts and files go both ways while the browser's relay dies", async () => {
    const content = randomBytes(3 << 20);
    writeFileSync(`${harbor.dir}/roster.bin`, content);
    await bram.visit("You and your devices");
    const relay = (await page.getByText("connected to").innerText()).split(" ").at(-1)!;
    await bram.visit("Adaeze");
    const file = { name: "plan.bin", mimeType: "application/octet-stream", buffer: content };
    await page.getByLabel("Attach photos or files").setInputFiles(file);
    await bram.sees("plan.bin");
    await bram.say("The plan");
    await Promise.all([harbor.kill(relay), ada(["attach", "@bram", `${harbor.dir}/roster.bin`])]);
    await bram.say("Yes");
    await expect.poll(() => ada(["search", "@bram", "Yes"])).toHaveLength(1);
    await bram.reads(["Can you cover?", "The plan", "Yes"]);
    const [{ record }] = await ada(["search", "@bram", "The plan"]);
    await ada(["save", "@bram", String(record), `${harbor.dir}/saved.bin`]);
    expect(readFileSync(`${harbor.dir}/saved.bin`).equals(content)).toBe(true);
    const [download] = await Promise.all([
      page.waitForEvent("download"),
      bram.tap("Download roster.bin"),
    ]);
    expect(readFileSync(await download.path()).equals(content)).toBe(true);
  });

  await test.step("either side's ending lets it be taken off the list at once", async () => {
    await bram.manage("Adaeze");
    for (const name of [
      "End conversation",
      "End it",
      "Delete this conversation here",
      "Delete it",
    ]) {
      await bram.tap(name);
    }
    await bram.sees("No groups yet");
    await ada(["send", "@bram", "One more thing"]);
    await bram.sees("ada: One more thing");
    await ada(["leave", "@bram"]);
    // She is a stranger again, and her request lasts until it is answered.
    await bram.visit("Ended");
    await bram.tap("Keep");
    await bram.manage("Ended");
    expect(await barriers(bram)).toEqual([]);
    for (const name of ["Delete this conversation here", "Delete it"]) await bram.tap(name);
    await bram.sees("No groups yet");
  });
});

// Bug YC2.
test("on a link that has fallen silent it opens soon, but never under her fingers", async ({
  harbor,
  phone,
}) => {
  const { ada, eve, said } = await begin(harbor, await phone());
  await eve(["send", GROUP, "Who can cover?"]);
  await ada.reads(["Who can cover?"]);
  await ada.saved().last().click();
  harbor.signal("SIGSTOP");
  await ada.tap("Write to eve");
  await box(ada).pressSequentially("We walk out");
  harbor.signal("SIGCONT");
  // Any answer to her tap has come before this.
  await eve(["send", GROUP, "Anybody?"]);
  await ada.sees("Anybody?");
  await ada.page.keyboard.type(" at six");
  await ada.tap("Send");
  await expect
    .poll(async () => (await said()).map((it) => it.text))
    .toContain("We walk out at six");

  await ada.saved().first().click();
  harbor.signal("SIGSTOP");
  await ada.tap("Write to eve");
  await expect(ada.page.locator("main h1")).toHaveText("eve");
  harbor.signal("SIGCONT");
});
