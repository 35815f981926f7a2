import { expect } from "@playwright/test";
import { opened } from "./burglar";
import { Phone, test } from "./phone";

const GROUP = "Night shift";
const numbered = (word: string, count: number) =>
  Array.from({ length: count }, (_, n) => `${word} ${n}`);

test("two browsers and a terminal talk through a dead relay, an absence and a removal", async ({
  harbor,
  phone,
}) => {
  const chidi = await harbor.member("chidi");
  const ada = await (await phone()).join(await harbor.invite("ada"), "east");
  const bram = await (await phone()).join(await harbor.invite("bram"), "west");
  const said: string[] = [];
  const say = async (who: Phone, text: string) => {
    said.push(text);
    await who.say(text);
    await who.reads(said);
  };

  await ada.visit("New group");
  await ada.page.getByLabel("Name").fill(GROUP);
  for (const name of ["bram", "chidi"]) await ada.page.getByRole("checkbox", { name }).check();
  await ada.tap("Create group");
  await ada.sees("bram and chidi joined, added by ada");
  await say(ada, `<img src=x onerror="alert(1)"><b>Berth 4</b>`);
  await bram.sees("1 unread");
  await bram.visit(GROUP);
  await bram.reads(said);
  await expect(bram.page.locator(".rows img, .rows b")).toHaveCount(0);
  await say(bram, "On my way");

  await test.step("the relay that orders the group, and serves Ada, is killed", async () => {
    const tally = numbered("Container", 10);
    for (const text of tally.slice(0, 5)) await ada.say(text);
    await harbor.kill("east");
    for (const text of tally.slice(5)) await ada.say(text);
    said.push(...tally);
    for (const who of [ada, bram]) await who.reads(said);
  });

  await test.step("Bram is offline, writes, reloads, and catches up", async () => {
    await bram.page.evaluate(() => navigator.serviceWorker.ready.then(() => {}));
    await bram.page.context().setOffline(true);
    await bram.sees(/^\s*Offline/);
    await bram.say("Written in the hold");
    await bram.sees("Waiting for a connection");
    await bram.page.reload();
    await bram.sees("Waiting for a connection");
    const [before, missed] = [[...said], numbered("Missed", 30)];
    await chidi(["rotate", GROUP]);
    await chidi(["send", GROUP], missed.join("\n"));
    said.push(...missed);
    await ada.reads(said);
    await bram.reads(before);
    await bram.page.context().setOffline(false);
    said.push("Written in the hold");
    for (const who of [ada, bram]) await who.reads(said);
  });

  await test.step("all three have one agreement code", async () => {
    const [{ code, epoch }] = await chidi(["verify", GROUP]);
    for (const who of [ada, bram]) {
      await who.visit(GROUP, "Safety");
      await who.sees(`Epoch ${epoch}`);
      await expect(who.page.locator(".code")).toHaveText(code);
    }
  });

  await test.step("Bram is removed, is told, and reads no more", async () => {
    const before = [...said];
    await ada.manage(GROUP, "Members");
    await ada.page.getByRole("checkbox", { name: "bram" }).check();
    await ada.tap("Remove 1");
    await ada.tap("Remove");
    await ada.visit(GROUP);
    await say(ada, "The new gate code is 7291");
    await ada.sees("bram was removed by ada");
    await bram.visit(GROUP);
    await bram.page.reload();
    await expect(bram.page.getByRole("alert")).toContainText("You are no longer in this group");
    await expect(bram.page.getByRole("textbox")).toHaveCount(0);
    await bram.reads(before);
  });

  const entries = await chidi(["read", GROUP, "--all"]);
  expect(entries.filter(({ kind }) => kind === "message").map(({ text }) => text)).toEqual(said);
  expect(entries.filter(({ kind }) => /gap|alarm|undecryptable/.test(kind))).toEqual([]);
});

test("replies, reactions, edits, deletions and rules read alike in a browser and a terminal", async ({
  harbor,
  phone,
}) => {
  const chidi = await harbor.member("chidi");
  const ada = await (await phone()).join(await harbor.invite("ada"));
  await chidi(["create", GROUP]);
  await chidi(["topic", GROUP, "Berths 3 to 6"]);
  await chidi(["add", GROUP, "ada"]);
  const [{ record }] = await chidi(["send", GROUP, "Berth 4, @ada"]);
  await expect(ada.page.getByLabel("You are mentioned")).toBeVisible();
  await ada.visit(GROUP);
  await ada.sees("Berths 3 to 6");

  await ada.act("Berth 4", "👍");
  await ada.act("Berth 4", "Reply");
  await ada.say("Comming");
  await ada.act("Comming", "Edit");
  await ada.say("Coming");
  await ada.say("The code is 1111");
  await ada.act("1111", "Delete for everyone", "Yes, delete it");
  await ada.sees("This message was deleted");
  await chidi(["edit", GROUP, `${record}`, "Berth 5"]);
  await ada.reads(["Berth 5", "Coming"]);
  expect(await chidi(["search", GROUP])).toMatchObject([
    { text: "Berth 5", edited: true, reactions: { ada: "👍" } },
    { text: "Coming", edited: true, reply_to: record },
    { text: null },
  ]);

  await chidi(["send", GROUP, "--disappear=1s", "The code is 2222"]);
  await chidi(["send", GROUP, "--disappear=1h", "For now"]);
  await ada.reads(["Berth 5", "Coming", "For now"]);
  expect(JSON.stringify(await chidi(["read", GROUP, "--all"]))).not.toContain("The code is");
  const stored = (await opened(ada.page)).map(({ value }) => value).join();
  expect([stored.includes("For now"), stored.includes("The code is")]).toEqual([true, false]);

  await test.step("what is written offline, and forbidden meanwhile, fails", async () => {
    await ada.page.context().setOffline(true);
    await ada.sees(/^\s*Offline/);
    await ada.say("Too late");
    await chidi(["policy", GROUP, "--post=admins"]);
    await ada.page.context().setOffline(false);
    await ada.sees(/Not sent/);
    await ada.sees("Only admins can post here");
    await chidi(["policy", GROUP, "--promote=ada"]);
    await ada.manage(GROUP);
    await ada.page.getByRole("switch", { name: "Only admins can post" }).click();
    await expect.poll(() => chidi(["policy", GROUP])).toMatchObject([{ post: "anyone" }]);
  });

  await test.step("a search leads far back into a long timeline, which scrolls", async () => {
    await chidi(["send", GROUP], numbered("Line", 400).join("\n"));
    await ada.visit();
    await ada.sees("400 unread");
    await ada.page.getByRole("searchbox").fill("coming");
    await ada.page.getByRole("link", { name: "You: Coming" }).click();
    await expect(ada.saved().filter({ hasText: "Coming" })).toBeInViewport();
    const isAtTheEnd = (view: HTMLElement) =>
      view.innerText.includes("Line 399") &&
      view.scrollHeight - view.scrollTop < view.clientHeight + 1;
    for (const view = ada.page.getByRole("region"); !(await view.evaluate(isAtTheEnd));) {
      await view.evaluate((view) => (view.scrollBy(0, 1500), new Promise(requestAnimationFrame)));
      expect(await ada.saved().count()).toBeLessThanOrEqual(120);
    }
    await expect(ada.saved().filter({ hasText: "Line 399" })).toBeInViewport();
    await expect(ada.page).toHaveTitle("Hawser");
  });
});

test("people are added and removed from a file, and a muted group tells only of mentions", async ({
  harbor,
  phone,
}) => {
  const [chidi] = await Promise.all(["chidi", "dana", "emre"].map((name) => harbor.member(name)));
  const ada = await (await phone()).join(await harbor.invite("ada"));
  const choose = (names: string) =>
    ada.page
      .getByLabel("From a file")
      .setInputFiles({ name: "crew.txt", mimeType: "text/plain", buffer: Buffer.from(names) });
  await ada.visit("New group");
  await ada.page.getByLabel("Name").fill(GROUP);
  await ada.tap("Create group");
  await ada.sees("You made this group");
  await ada.manage(GROUP, "Members", "Add people");
  await choose("chidi\r\ndana\n\n emre \n");
  await ada.tap("Add 3 people");
  await ada.sees("chidi, dana and emre joined");

  await ada.manage(GROUP, "Members");
  for (const names of ["dana\nemer", "dana\nemre"]) {
    await choose(names);
    await ada.tap("Remove 2");
    await ada.tap("Remove");
    if (names.endsWith("emre")) break;
    await ada.glimpses(`Nothing was done: the group has no "emer"`);
    await ada.tap("Clear");
  }
  await ada.sees("2 members");
  await ada.visit(GROUP);
  await expect(ada.page.locator(".alarm")).toHaveCount(0);

  // A browser with no screen has nowhere to show notifications, so they are caught on their way.
  const told: string[] = [];
  await ada.page.exposeFunction("tell", (body: string) => told.push(body));
  await ada.page.evaluate(`
    Object.defineProperty(Notification, "permission", { value: "granted" });
    ServiceWorkerRegistration.prototype.showNotification = (_, { body }) => tell(body);
  `);
  await ada.manage(GROUP);
  await chidi(["send", GROUP, "Loud"]);
  await expect.poll(() => told).toEqual(["You have a new message"]);
  await ada.page.getByRole("switch", { name: "Mute" }).click();
  await expect(ada.page.getByRole("switch", { name: "Mute" })).toBeChecked();
  await ada.visit();
  await chidi(["send", GROUP, "Quiet"]);
  await ada.sees("chidi: Quiet");
  await chidi(["send", GROUP, "Over here, @ada"]);
  await expect.poll(() => told).toEqual(["You have a new message", "You were mentioned"]);
});
