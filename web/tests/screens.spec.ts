// What the screens say is true: of hung relays, backlogs, searches, and a device that has gone.

import { expect } from "@playwright/test";
import { barriers } from "./axe";
import { begin, box, button, GROUP } from "./pair";
import { deviceWorker, Phone, test } from "./phone";

// Bug WF4.
test("hung relays show as offline, and what is written then can be taken back", async ({
  harbor,
  phone,
}) => {
  const { ada } = await begin(harbor, await phone());
  await ada.say("Before");
  await ada.reads(["Before"]);
  harbor.signal("SIGSTOP");
  await ada.say("This has left");
  await ada.sees("Offline");
  for (const text of ["A slip", "Berth 4"]) await ada.say(text);
  await expect(button(ada, "Do not send")).toHaveCount(2);
  await button(ada, "Do not send").first().click();
  await expect(ada.page.locator(".sending", { hasText: "A slip" })).toHaveCount(0);
  harbor.signal("SIGCONT");
  await ada.reads(["Before", "This has left", "Berth 4"]);
  await expect(ada.page.getByText("Offline")).toHaveCount(0);
});

/** Runs in the worker. It lets so many bytes through, and the rest when `release` is called. */
function holdBack(bytes: number) {
  const { set } = Object.getOwnPropertyDescriptor(WebSocket.prototype, "onmessage")!;
  const held: (() => void)[] = [];
  Object.defineProperty(WebSocket.prototype, "onmessage", {
    set(handle) {
      set!.call(this, (event: MessageEvent) => {
        if (bytes <= 0) return void held.push(() => handle?.(event));
        bytes -= event.data.byteLength;
        handle?.(event);
      });
    },
  });
  return { release: () => ((bytes = Infinity), held.splice(0).forEach((it) => it())) };
}

// Bug WF7.
test("the view stays with a reply that is written during a backlog", async ({ harbor, phone }) => {
  const { ada, eve } = await begin(harbor, await phone());
  const gate = await deviceWorker(ada.page).evaluateHandle(holdBack, 100_000);
  await ada.offline(() => eve(["send", GROUP], `${"Old ".repeat(100)}\n`.repeat(3000)).then());
  await expect(ada.page.getByRole("progressbar", { name: "Catching up" })).toBeVisible();
  await ada.say("I can");
  await expect(
    ada.page.getByRole("region", { name: "Messages" }).getByText("I can"),
  ).toBeInViewport();
  await gate.evaluate((it) => it.release());
  await expect(ada.saved().last()).toHaveText("I can");
  await expect(ada.saved().last()).toBeInViewport();
  await ada.sees("999+ unread");
});

// Bug WF8.
test("a search's hits do not stand under other words", async ({ harbor, phone }) => {
  const { ada, eve } = await begin(harbor, await phone());
  await eve(["send", GROUP], "A crane\nA berth\n");
  await ada.reads(["A crane", "A berth"]);
  const hits = ada.page.locator(".hit");
  for (const place of [[], [GROUP, "Search this group"]]) {
    await ada.visit(...place);
    await ada.page.getByRole("searchbox").last().fill("crane");
    await expect(hits).toHaveText([/A crane/]);
    const gate = await deviceWorker(ada.page).evaluateHandle(() => {
      const [hear, held] = [onmessage as (event: MessageEvent) => void, [] as MessageEvent[]];
      onmessage = (event) => (event.data.name === "search" ? held.push(event) : hear(event));
      return { release: () => ((onmessage = hear), held.forEach((it) => hear(it))) };
    });
    await ada.page.getByRole("searchbox").last().fill("berth");
    await expect(hits).toHaveCount(0);
    await gate.evaluate((it) => it.release());
    await expect(hits).toHaveText([/A berth/]);
  }
  await ada.follow(hits);
  await ada.follow(ada.page.getByRole("link", { name: "Back" }));
  await expect(hits).toHaveText([/A berth/]);
});

// Bug WF10.
test("the list tells of a mention only until it has been seen", async ({ harbor, phone }) => {
  const { ada, eve } = await begin(harbor, await phone());
  const badge = ada.page.getByRole("navigation").getByRole("img", { name: "You are mentioned" });
  await ada.visit();
  await eve(["send", GROUP], `${"Crate\n".repeat(100)}@ada bay 4?\n${"Crate\n".repeat(100)}`);
  await expect(ada.page).toHaveTitle("(201) Hawser");
  await expect(badge).toBeVisible();
  await ada.visit(GROUP);
  await ada.tap("Go to the next mention");
  await expect(button(ada, "Go to the next mention")).toHaveCount(0);
  await ada.say("Yes");
  await expect(ada.saved().last()).toHaveText("Yes");
  await ada.visit();
  await ada.page.reload();
  await ada.sees("You: Yes");
  await expect(badge).toHaveCount(0);
  await eve(["send", GROUP, "@ada and bay 5?"]);
  await expect(badge).toBeVisible();
  // Bug XT5.
  await ada.visit(GROUP);
  await ada.tap("Go to the next mention");
  await expect(ada.page.locator(".marked")).toContainText("and bay 5?");
});

// Bug WF11.
test("erasing a device takes its words from a tab that had lost it", async ({ harbor, phone }) => {
  const { ada } = await begin(harbor, await phone());
  await deviceWorker(ada.page).evaluate(() => void (onmessage = null));
  await ada.page.evaluate(() => void (Storage.prototype.setItem = () => {}));
  await box(ada).fill("The code is 1111");
  const other = new Phone(await ada.page.context().newPage());
  await other.page.goto(ada.page.url());
  await other.tap("Use it here");
  const words = ada.page.getByLabel("may not have been sent");
  await expect(words).toHaveValue("The code is 1111");
  await other.visit("You and your devices");
  for (const name of ["Erase this device", "Erase"]) await other.tap(name);
  await other.sees("Welcome to Hawser");
  await expect(other.page.getByRole("alert")).toHaveCount(0);
  await expect(words).toHaveCount(0);
});

// Bug WF13.
test("a revoked phone offers only what it can do", async ({ harbor, phone }) => {
  const { ada } = await begin(harbor, await phone());
  await ada.visit("You and your devices");
  await (await phone()).join(await harbor.invite("ada", undefined, "--recovery"));
  const main = ada.page.getByRole("main");
  await expect(main).toContainText("can no longer connect");
  await expect(main.getByRole("button", { name: /Link|Revoke|Add/ })).toHaveCount(0);
  await expect(main.getByRole("textbox")).toHaveCount(0);
  expect(await barriers(ada)).toEqual([]);
  for (const name of ["Erase this device", "Erase"]) await ada.tap(name);
  await ada.sees("Welcome to Hawser");
});

/** Runs in the worker. It holds its next open file for three seconds. */
function dwellOnFile() {
  const { prototype } = Reflect.get(self, "FileSystemSyncAccessHandle");
  const { flush } = prototype;
  prototype.flush = function () {
    prototype.flush = flush;
    console.log("dwelling");
    for (const began = Date.now(); Date.now() - began < 3000;);
    flush.call(this);
  };
}

// Bug WF16.
test("a device that is evicted in the middle of a save is said to be gone", async ({
  harbor,
  installed,
}) => {
  const { ada, eve } = await begin(harbor, await installed());
  const dwelling = ada.page.waitForEvent("console", (it) => it.text() === "dwelling");
  await deviceWorker(ada.page).evaluate(dwellOnFile);
  const sent = eve(["send", GROUP, "Anyone?"]);
  await dwelling;
  await Promise.all([evict(ada), sent]);
  await ada.sees("This browser has deleted the device");
  await ada.tap("Start again");
  await ada.sees("Welcome to Hawser");
});

async function evict({ page }: Phone) {
  const browser = await page.context().newCDPSession(page);
  await browser.send("Storage.clearDataForOrigin", {
    origin: new URL(page.url()).origin,
    storageTypes: "indexeddb,file_systems",
  });
}

test("a device outlasts its browser's eviction", async ({ harbor, installed }) => {
  const { ada } = await begin(harbor, await installed());
  await evict(ada);
  await ada.page.reload();
  await ada.sees(/Welcome to Hawser|Night shift/);
  test.fail(true, "Bug KA11");
  expect(await ada.page.getByText("Welcome to Hawser").count()).toBe(0);
});

// Bug WF16.
test("a device that its browser has evicted is said to be gone", async ({ harbor, installed }) => {
  const { ada, eve } = await begin(harbor, await installed());
  await evict(ada);
  await eve(["send", GROUP, "Anyone?"]);
  await ada.sees("Hawser had to stop");
  await ada.sees("This browser has deleted the device");
  await expect(ada.page.getByText("Nothing has been deleted")).toHaveCount(0);
  await ada.tap("Start again");
  await ada.sees("Welcome to Hawser");
  await ada.sees("This browser has deleted the device");
  expect(await barriers(ada)).toEqual([]);
});

test("an edit that changes nothing is not sent", async ({ harbor, phone }) => {
  const { ada, said } = await begin(harbor, await phone());
  await ada.say("Berth 4");
  await ada.act("Berth 4", "Edit", "Send");
  await ada.say("Last");
  await ada.reads(["Berth 4", "Last"]);
  expect((await said()).map((it) => it.edited)).toEqual([false, false]);
});

test("choosing a member to add says that she is one", async ({ harbor, phone }) => {
  const { ada } = await begin(harbor, await phone());
  await ada.manage(GROUP, "Members", "Add people");
  await ada.page.getByRole("checkbox", { name: "eve" }).check();
  await ada.sees("Already in this group: eve");
});

// Bug WF16. These are how Firefox fails to start on a full disk.
test("storage that fails where a device was may be full", async ({ harbor, phone }) => {
  const { ada } = await begin(harbor, await phone({ serviceWorkers: "block" }));
  for (const [method, name] of [
    ["FileSystemDirectoryHandle.prototype.getFileHandle", "NotFoundError"],
    ["StorageManager.prototype.getDirectory", "UnknownError"],
  ]) {
    await ada.prefaceWorker(`${method} = () => Promise.reject(new DOMException("", "${name}"))`);
    await ada.page.reload();
    await ada.sees("If this device is out of room, free some");
    await expect(button(ada, "Open offline, to delete messages")).toHaveCount(0);
  }
});
