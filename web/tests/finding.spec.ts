// Finding one's way: to a mention, a place in a backlog, a person, and words that have not gone yet.

import { expect } from "@playwright/test";
import { barriers } from "./axe";
import { opened } from "./burglar";
import { type Phone, test } from "./phone";
import { scene } from "./scene";

const GROUP = "Night shift";

const box = ({ page }: Phone) => page.getByRole("textbox", { name: "Message" });
const button = ({ page }: Phone, name: string) => page.getByRole("button", { name, exact: true });

test("a reader finds their place, their mentions, people and words", async ({ harbor, phone }) => {
  const [chidi, link, ada] = await Promise.all([
    harbor.member("chidi"),
    harbor.invite("ada"),
    phone(),
  ]);
  const { page } = ada;
  const message = (text: string) => ada.saved().filter({ hasText: text });

  await test.step("an invitation outlasts a reload", async () => {
    await page.goto(link);
    await ada.sees("You are invited as ada");
    await page.reload();
    await ada.accept(link);
    await ada.sees("No groups yet");
  });

  await chidi(["name", "Chidi Okafor"]);
  await chidi(["create", GROUP, "ada"]);
  await ada.visit(GROUP);
  await ada.tap("Accept");
  await ada.sees("2 people");
  await ada.visit();
  const lines = Array.from({ length: 200 }, (_, n) => `Box ${n}.${n % 70 === 69 ? " @ada" : ""}`);
  const [{ record }] = await chidi(["send", GROUP], lines.join("\n"));
  await expect(page).toHaveTitle("(200) Hawser");

  await test.step("part of a backlog is read, and the place is kept", async () => {
    await ada.visit(GROUP);
    await message("Box 30.").evaluate((it) => it.scrollIntoView());
    await expect(page).toHaveTitle("(170) Hawser");
    await page.reload();
    await expect(message("Box 30.")).toBeInViewport();
    expect(await barriers(ada)).toEqual([]);
  });

  await test.step("each mention is a tap away, and what is jumped over stays unread", async () => {
    for (const text of ["Box 69.", "Box 139."]) {
      await ada.tap("Go to the next mention");
      await expect(message(text)).toBeInViewport();
    }
    await expect(button(ada, "Go to the next mention")).toHaveCount(0);
    await ada.visit(GROUP);
    await expect(message("Box 30.")).toBeInViewport();
    await expect(page).toHaveTitle("(170) Hawser");
    await ada.tap(/^Go to the latest/);
    await expect(page).toHaveTitle("Hawser");
  });

  await test.step("an edit that adds a mention is told of, and can be found", async () => {
    await ada.visit();
    const shown = await page.evaluateHandle(() => {
      const bodies: string[] = [];
      Object.defineProperty(Notification, "permission", { value: "granted" });
      ServiceWorkerRegistration.prototype.showNotification = async (_, options) =>
        void bodies.push(options!.body!);
      return bodies;
    });
    const text = `${"Lashings first. ".repeat(60)}Then the café, @ada`;
    await chidi(["edit", GROUP, String(record), text]);
    await expect.poll(() => shown.jsonValue()).toEqual(["You were mentioned"]);
    await ada.visit(/You are mentioned/);
    await ada.tap("Go to the next mention");
    await expect(message("café")).toBeInViewport();
    await expect(page.getByLabel("You are mentioned")).toHaveCount(0);
  });

  await test.step("a search of one group shows where each message matches", async () => {
    await chidi(["create", "Canteen", "ada"]);
    await chidi(["send", "Canteen", "The café is shut"]);
    await expect(page).toHaveTitle("(1) Hawser");
    await ada.visit(GROUP, "Search this group");
    await page.getByRole("searchbox").fill("cafe");
    await expect(page.locator("main .hit small")).toHaveText([/^chidi: ….{0,40}café, @ada$/]);
    expect(await barriers(ada)).toEqual([]);
  });

  await test.step("a display name is shown beside its handle, and finds its person", async () => {
    await ada.visit(GROUP);
    await expect(page.locator(".from").first()).toHaveText("chidi Chidi Okafor");
    await box(ada).fill("@oka");
    await page.getByRole("button", { name: "Okafor" }).click();
    await expect(box(ada)).toHaveValue("@chidi ");
    await ada.manage(GROUP, "Members");
    await page.getByRole("searchbox").fill("okaf");
    await expect(page.locator(".name")).toHaveText(["chidi Chidi Okafor"]);
    expect(await barriers(ada)).toEqual([]);
  });

  await test.step("a message says who reacted", async () => {
    const [{ record }] = await chidi(["send", GROUP, "All done"]);
    await chidi(["react", GROUP, String(record), "👍"]);
    await ada.visit(GROUP);
    await ada.act("All done");
    await expect(page.getByLabel("Who reacted")).toHaveText("👍 chidi");
    expect(await barriers(ada)).toEqual([]);
    await ada.tap("Close");
  });

  await test.step("a safety code stays while keys change", async () => {
    await ada.visit(GROUP, "Safety");
    const first = await page.locator(".code").textContent();
    await page.getByRole("button", { name: "Replace my key" }).click();
    const epochs = page.getByRole("combobox");
    await expect(epochs).toBeVisible();
    await expect(page.locator(".code")).toHaveText(first!);
    const [{ code, epoch }] = await chidi(["verify", GROUP]);
    await epochs.selectOption({ label: `${epoch}, the latest` });
    await expect(page.locator(".code")).toHaveText(code);
    expect(await barriers(ada)).toEqual([]);
  });
});

test("words that have not gone can be seen, corrected and sent again", async ({
  harbor,
  phone,
}) => {
  const chidi = await harbor.member("chidi");
  const ada = await (await phone()).join(await harbor.invite("ada"));
  const { page } = ada;
  await chidi(["create", GROUP, "ada"]);
  await ada.visit(GROUP);
  await ada.say("meet at 7");
  await ada.reads(["meet at 7"]);

  await test.step("a queued text is cancelled or corrected, and the list shows what waits", async () => {
    await ada.offline(async () => {
      await ada.act("meet at 7", "Reply");
      await ada.say("Bring glvoes");
      await ada.say("Never mind");
      await box(ada).fill("And boots");
      await expect(button(ada, "Correct")).toHaveCount(2);
      expect(await barriers(ada)).toEqual([]);
      await ada.visit();
      await ada.sees("Draft: And boots");
      await ada.sees("2 unsent");
      expect(await barriers(ada)).toEqual([]);
      await ada.visit(GROUP);
      await ada.tap("Do not send");
      await expect(button(ada, "Correct")).toHaveCount(1);
      await ada.tap("Correct");
      await page.getByLabel("Correction").fill("Bring gloves");
      await ada.tap("Send it");
      await expect(box(ada)).toHaveValue("And boots");
      await box(ada).clear();
    });
    await ada.reads(["meet at 7", "Bring gloves"]);
    await expect(page.locator(".failed")).toHaveCount(0);
    expect(await chidi(["search", GROUP])).toHaveLength(2);
  });

  await test.step("a refused edit keeps its words for as long as its message lasts", async () => {
    await ada.offline(async () => {
      for (const text of ["meet at 7", "Bring gloves"]) {
        await ada.act(text, "Edit");
        await ada.say(`${text}, please`);
      }
      await ada.reads(["meet at 7, please", "Bring gloves, please"]);
      await chidi(["policy", GROUP, "--post=admins"]);
    });
    await expect(page.locator(".failed")).toHaveCount(2);
    await page.reload();
    await chidi(["policy", GROUP, "--post=anyone"]);
    await expect(button(ada, "Send again")).toHaveCount(2);
    expect(await barriers(ada)).toEqual([]);
    await button(ada, "Send again").first().click();
    await expect(page.locator(".failed .words")).toHaveText(["Bring gloves, please"]);
    await page.getByText("Bring gloves", { exact: true }).click();
    for (const name of ["Delete for everyone", "Yes, delete it"]) await ada.tap(name);
    await ada.reads(["meet at 7, please"]);
    await expect.poll(async () => JSON.stringify(await opened(page))).not.toContain("gloves");
  });

  await test.step("a long file name keeps its ending, and Back closes a photo", async () => {
    const name = `${"Stowage plan ".repeat(6)}final.pdf`;
    await page.getByLabel("Attach photos or files").setInputFiles([
      { name: "quay.jpg", mimeType: "image/jpeg", buffer: await scene(page) },
      { name, mimeType: "application/pdf", buffer: Buffer.from("plan") },
    ]);
    await expect(page.locator(".tray .file")).toHaveCount(2);
    await ada.tap("Send");
    const shown = page.locator("[data-position]").getByText(name);
    expect(await shown.evaluate((it) => it.scrollWidth - it.clientWidth)).toBe(0);
    await page.getByAltText("Photo: quay.jpg").click();
    await expect(page.getByRole("dialog")).toBeVisible();
    const address = page.url();
    await page.evaluate(() => history.back());
    await expect(page.getByRole("dialog")).toHaveCount(0);
    await expect(page).toHaveURL(address);
    await expect(box(ada)).toBeVisible();
    expect(await barriers(ada)).toEqual([]);
  });

  await test.step("today becomes yesterday", async () => {
    await page.clock.setFixedTime(new Date().setHours(24, 0, 0));
    await page.evaluate(() => document.dispatchEvent(new Event("visibilitychange")));
    await expect(page.locator(".day").last()).toHaveText("Yesterday");
  });

  await test.step("a group that has been left is taken off the list, until it is joined again", async () => {
    await chidi(["remove", GROUP, "ada"]);
    await ada.manage(GROUP);
    for (const name of ["Delete this group here", "Delete it"]) await ada.tap(name);
    await ada.sees("No groups yet");
    await chidi(["add", GROUP, "ada"]);
    await ada.sees(GROUP);
  });
});
