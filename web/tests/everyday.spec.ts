// Ordinary use, in which the app must lose no words and say only what is so. Each test is a series
// of steps, as starting relays and joining take longer than any one of them.

import { expect } from "@playwright/test";
import { barriers } from "./axe";
import { opened } from "./burglar";
import { deviceWorker, type Phone, test } from "./phone";
import { scene } from "./scene";

const GROUP = "Night shift";
const permissions = ["clipboard-read", "clipboard-write"];

const box = ({ page }: Phone) => page.getByRole("textbox", { name: "Message" });
const button = ({ page }: Phone, name: string | RegExp) =>
  page.getByRole("button", { name, exact: true });
const kept = async ({ page }: Phone, start: string) =>
  (await opened(page)).filter(({ name }) => name.startsWith(start)).map(({ value }) => value);

test("what is written is kept, shown as it will read, and sent once", async ({ harbor, phone }) => {
  const chidi = await harbor.member("chidi");
  const ada = await (await phone()).join(await harbor.invite("ada"));
  const { page } = ada;
  const photo = { name: "quay.jpg", mimeType: "image/jpeg", buffer: await scene(page) };
  await chidi(["create", GROUP, "ada"]);
  await ada.visit(GROUP);
  await ada.say("meet at 7");
  await ada.reads(["meet at 7"]);

  await test.step("a second tap on a message presses nothing", async () => {
    const hit = await ada.saved().evaluate(async (words: HTMLElement) => {
      // Time stands still between the taps, however busy the machine is.
      const [real, held] = [setTimeout, [] as Parameters<typeof setTimeout>[]];
      Object.assign(window, { setTimeout: (...timer: (typeof held)[0]) => void held.push(timer) });
      words.click();
      while (!document.querySelector("dialog[open]")) await new Promise(requestAnimationFrame);
      const { x, y, width, height } = document
        .querySelector(".emoji button")!
        .getBoundingClientRect();
      const hit = document.elementFromPoint(x + width / 2, y + height / 2) as HTMLElement;
      hit.click();
      Object.assign(window, { setTimeout: real });
      held.forEach((timer) => real(...timer));
      return hit.tagName;
    });
    expect(hit).toBe("DIALOG");
    const closing = await page.evaluateHandle(() => ({
      hitsApp: new Promise((tell) => {
        const look = () => tell(Boolean(document.elementFromPoint(200, 400)!.closest("#app")));
        new MutationObserver(look).observe(document.body, { childList: true });
      }),
    }));
    await ada.tap("Reply");
    expect(await closing.evaluate((it) => it.hitsApp)).toBe(false);
  });

  await test.step("an input method's keys are no commands", async () => {
    await box(ada).fill("明日");
    for (const key of ["Enter", "Escape"])
      await box(ada).dispatchEvent("keydown", { key, keyCode: 229 });
    await expect(box(ada)).toHaveValue("明日");
    await ada.tap("Cancel");
  });

  await test.step("queued changes show, and the next starts from them", async () => {
    await ada.offline(async () => {
      await ada.act("meet at 7", "Edit");
      await ada.say("meet at 8");
      await ada.act("meet at 8", "👍");
      await ada.sees("👍 1");
      await ada.act("meet at 8", "Edit");
      await expect(box(ada)).toHaveValue("meet at 8");
      await box(ada).fill("meet at 8 sharp");
    });
  });

  await test.step("an edit outlasts leaving the chat, and a reload", async () => {
    await ada.visit(GROUP);
    await ada.sees("Editing");
    await expect.poll(async () => String(await kept(ada, "intent/"))).toContain("sharp");
    await page.reload();
    await ada.sees("Editing");
    await ada.tap("Send");
    await expect.poll(() => chidi(["search", GROUP])).toMatchObject([{ text: "meet at 8 sharp" }]);
  });

  await test.step("so do a reply and its photo", async () => {
    await ada.act("sharp", "Reply");
    await page.getByLabel("Attach photos or files").last().setInputFiles(photo);
    await expect.poll(() => kept(ada, "tray/")).toHaveLength(1);
    for (const comeBack of [() => ada.visit(GROUP), () => page.reload()]) {
      await comeBack();
      await ada.sees("Replying to ada");
      await ada.sees("quay.jpg");
      await expect(box(ada)).toHaveValue("明日");
    }
  });

  await test.step("a refused message or photo is sent again once, or discarded", async () => {
    await ada.offline(async () => {
      await ada.tap("Send");
      await ada.say("Bring gloves");
      await ada.say("Never mind");
      await expect(page.locator(".sending")).toHaveCount(3);
      await expect.poll(() => kept(ada, "draft/")).toEqual([]);
      await page.reload();
      await chidi(["policy", GROUP, "--post=admins"]);
    });
    await expect(page.locator(".failed")).toHaveCount(3);
    await chidi(["policy", GROUP, "--post=anyone"]);
    await expect(button(ada, "Send again")).toHaveCount(3);
    expect(await barriers(ada)).toEqual([]);
    for (const left of [2, 1]) {
      await button(ada, "Send again").first().click();
      await expect(button(ada, "Send again")).toHaveCount(left);
    }
    await ada.tap("Discard");
    await ada.tap("Discard it");
    await ada.reads(["meet at 8 sharp", "明日", "Bring gloves"]);
    await page.reload();
    await ada.reads(["meet at 8 sharp", "明日", "Bring gloves"]);
    await expect(page.getByAltText("Photo: quay.jpg")).toBeVisible();
    await expect(page.locator(".quote")).toHaveCount(1);
    expect(await chidi(["search", GROUP])).toHaveLength(3);
    expect([await kept(ada, "file/"), await kept(ada, "tray/")].map((it) => it.length)).toEqual([
      1, 0,
    ]);
  });

  await test.step("a browser that wrongly calls itself offline still sends", async () => {
    const lie =
      'Object.defineProperty(navigator, "onLine", { value: false }); dispatchEvent(new Event("offline"))';
    await deviceWorker(page).evaluate(lie);
    await page.evaluate(lie);
    await ada.say("Through the tunnel");
    await expect(ada.saved().last()).toHaveText("Through the tunnel");
  });

  await test.step("a database connection that is dropped is opened again", async () => {
    for (const during of [false, true]) {
      await deviceWorker(page).evaluate(dropConnection, during);
      await ada.say(`Dropped: ${during}`);
      await expect(ada.saved().last()).toHaveText(`Dropped: ${during}`);
    }
  });
});

/** Runs in the worker. It closes the connection before the next save, or during it. */
function dropConnection(during: boolean) {
  const { transaction } = IDBDatabase.prototype;
  IDBDatabase.prototype.transaction = function (stores, mode, options) {
    if (mode !== "readwrite") return transaction.call(this, stores, mode, options);
    IDBDatabase.prototype.transaction = transaction;
    if (!during) this.close();
    const tx = transaction.call(this, stores, mode, options);
    tx.objectStore("meta").get("tenure").onsuccess = () => (tx.abort(), this.close());
    return tx;
  };
}

test("unread counts, notifications, searches and ticks keep up", async ({ harbor, phone }) => {
  const [chidi] = await Promise.all(["chidi", "eve", "femi"].map((it) => harbor.member(it)));
  const ada = await (await phone()).join(await harbor.invite("ada"));
  const { page } = ada;
  await chidi(["create", GROUP, "ada", "eve", "femi"]);
  await chidi(["policy", GROUP, "--promote=ada"]);
  await ada.visit(GROUP);
  await ada.tap("Accept");

  // The second is more than the page holds at once.
  for (const length of [40, 200]) {
    await test.step(`a mention and ${length} more that come at once stay unread`, async () => {
      const boxes = Array.from({ length }, (_, n) => `Box ${n} of ${length}`);
      await ada.offline(() =>
        chidi(["send", GROUP], [`@ada, ${length} to come`, ...boxes].join("\n")),
      );
      await expect(page).toHaveTitle(`(${length + 1}) Hawser`);
      await expect(ada.saved().filter({ hasText: `${length} to come` })).toBeInViewport();
      await expect(button(ada, /^Go to the latest/).getByLabel("You are mentioned")).toBeVisible();
      await ada.tap(/^Go to the latest/);
      await expect(page).toHaveTitle("Hawser");
    });
  }

  await test.step("a search says that there is more, and follows edits and new messages", async () => {
    await ada.visit();
    await page.getByRole("searchbox").fill("Box");
    await ada.tap("These are the latest 100 matches. Show more");
    await ada.tap("These are the latest 200 matches. Show more");
    await expect(page.locator("a.line")).toHaveCount(240);
    await expect(page.getByText("Show more")).toHaveCount(0);
    const [{ record }] = await chidi(["send", GROUP, "Box at berth 4"]);
    await ada.follow(page.getByRole("link", { name: "berth 4" }));
    await chidi(["edit", GROUP, String(record), "Box at berth 5"]);
    await ada.sees("berth 5");
    await ada.visit();
    await ada.sees("chidi: Box at berth 5");
    await page.getByRole("searchbox").fill("");
  });

  await test.step("a mention's notification outlasts later messages", async () => {
    const shown = await page.evaluateHandle(() => {
      const byTag: Record<string, string> = {};
      Object.defineProperty(Notification, "permission", { value: "granted" });
      ServiceWorkerRegistration.prototype.showNotification = async (_, options) =>
        void (byTag[options!.tag!] = options!.body!);
      return byTag;
    });
    const bodies = async () => Object.values(await shown.jsonValue());
    await ada.offline(() => chidi(["send", GROUP], "Look, @ada\nIn the same batch"));
    await ada.sees("In the same batch");
    await chidi(["send", GROUP, "Later"]);
    await expect.poll(bodies).toEqual(["You were mentioned", "You have a new message"]);
  });

  await test.step("a tick goes when another admin removes its person", async () => {
    await ada.manage(GROUP, "Members");
    for (const name of ["eve", "femi"]) await page.getByRole("checkbox", { name }).check();
    await chidi(["remove", GROUP, "eve"]);
    await ada.tap("Remove 1");
    await ada.tap("Remove");
    await ada.sees("2 members");
  });

  await test.step("a name of spaces is refused, even beside a topic", async () => {
    await ada.manage(GROUP);
    await ada.tap("Edit name and topic");
    await page.getByRole("textbox", { name: "Name" }).fill("  ");
    await page.getByRole("textbox", { name: "Topic" }).fill("Berth 4");
    await ada.tap("Save");
    await ada.glimpses("name cannot be blank");
  });
});

test("an iPhone installs the app, is linked, revokes the old phone and is erased", async ({
  harbor,
  phone,
}) => {
  const chidi = await harbor.member("chidi");
  const old = await (await phone({ permissions })).join(await harbor.invite("ada"));
  const [safari, app] = [await phone({ permissions, hasTouch: true }), await phone()];
  await safari.page.addInitScript("navigator.standalone = false");
  await app.page.addInitScript("navigator.standalone = true");
  const copy = async (from: Phone, name: string) => {
    await from.tap(name);
    await from.sees("Copied");
    return from.page.evaluate(() => navigator.clipboard.readText());
  };
  await chidi(["create", GROUP, "ada"]);
  await chidi(["policy", GROUP, "--promote=ada", "--demote=chidi"]);
  await old.visit(GROUP);
  await old.tap("Accept");
  await old.visit("You and your devices");
  await old.tap("Link a device");
  const first = await old.readPasscode(await copy(old, "Copy the link instead"));
  await old.tap("Close");
  await old.tap("Link a device");
  await old.tap("Close");

  await old.offline(async () => {
    await test.step("Safari hands the invitation to the installed app, unused", async () => {
      await safari.page.goto(first);
      await safari.sees("Add to Home Screen");
      expect(await barriers(safari)).toEqual([]);
      const pasted = await copy(safari, "Copy the invitation");
      await app.page.goto(first.split("#")[0]);
      await app.page.getByLabel("Invitation").fill(pasted);
      await app.accept(first);
      await app.sees("No groups yet");
    });
    await test.step("a device with no groups warns against revoking", async () => {
      await app.visit("You and your devices");
      await app.sees("This device is in no groups yet");
      await app.sees("Its groups cannot be seen from here");
    });
  });

  await test.step("the first of two links brings the groups", () =>
    app.sees("In all of this device’s groups"));

  await test.step("a device that joined in Safari is told how to move", async () => {
    await old.page.addInitScript("navigator.standalone = false");
    await old.visit();
    await old.page.reload();
    await old.sees("link it as a new device");
    expect(await barriers(old)).toEqual([]);
  });

  await test.step("a revocation says that it is queued", async () => {
    await app.offline(async () => {
      await app.tap(/^Name /);
      await app.page.getByLabel("Device name").fill("Old phone");
      await app.tap("Save");
      await app.tap("Revoke");
      await app.sees(/^Revoke Old phone \(\w{8}\)\?/);
      await app.sees(/^It joined on .*\d{4}/);
      await app.tap("Revoke for good");
      await app.sees("Not revoked yet");
    });
    await old.sees("can no longer connect");
  });

  await test.step("a revoked device refuses what it is asked", async () => {
    await old.visit("New group");
    await old.page.getByRole("textbox", { name: "Name" }).fill("Day shift");
    await old.tap("Create group");
    await old.glimpses("been revoked");
    await expect(old.page.getByRole("textbox", { name: "Name" })).toHaveValue("Day shift");
  });

  await test.step("erasing the only device revokes it, so its groups get another admin", async () => {
    await app.offline(async () => {
      await app.tap("Erase this device");
      await app.tap("Erase");
      await app.sees("Not erased yet");
    });
    await app.sees("Welcome to Hawser");
    await chidi(["send", GROUP, "Anyone?"]);
    await expect.poll(() => chidi(["policy", GROUP])).toMatchObject([{ admins: ["chidi"] }]);
  });
});
