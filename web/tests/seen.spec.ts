// Only what the user can see counts as read or shown, and a double tap acts once.

import { writeFileSync } from "node:fs";
import { expect, type Locator } from "@playwright/test";
import type { Harbor } from "./harbor";
import { type Phone, test } from "./phone";
import { scene } from "./scene";

const GROUP = "Night shift";

/** Ada has accepted Eve's group, and is at her list of groups. */
async function begin(harbor: Harbor, browser: Phone) {
  const eve = await harbor.member("eve");
  // A clock that was installed later could not cancel the timers of earlier taps.
  await browser.page.clock.install();
  const ada = await browser.join(await harbor.invite("ada"));
  await eve(["create", GROUP, "ada"]);
  await ada.visit(GROUP);
  await ada.tap("Accept");
  await expect(ada.page.getByRole("region", { name: "Request" })).toHaveCount(0);
  await ada.visit();
  /** Eve writes so many lines, of which these mention Ada. */
  const fill = async (length: number, ...mentions: number[]) => {
    const lines = Array.from(
      { length },
      (_, n) => `Crate ${n}.${mentions.includes(n) ? " @ada" : ""}`,
    );
    await eve(["send", GROUP], lines.join("\n"));
    await expect(ada.page).toHaveTitle(`(${length}) Hawser`);
  };
  return { eve, ada, fill, box: ada.page.getByRole("textbox", { name: "Message" }) };
}

/** Taps one spot twice, 250 ms apart by the page's clock, and lets the first take effect in between. */
async function doubleTap(button: Locator, effect: () => Promise<unknown>) {
  const page = button.page();
  await button.hover();
  const { x, y, width, height } = (await button.boundingBox())!;
  await page.clock.pauseAt(Date.now() + 600_000);
  await page.mouse.click(x + width / 2, y + height / 2);
  await effect();
  await page.clock.runFor(250);
  await page.mouse.click(x + width / 2, y + height / 2);
  await page.clock.resume();
}

/** Waits until the device has done all that the page has so far asked of it, and has shown that. */
async function settles({ eve, ada }: Awaited<ReturnType<typeof begin>>, unread: number) {
  await eve(["send", GROUP, "One more"]);
  await expect(ada.page).toHaveTitle(`(${unread + 1}) Hawser`);
}

test("nothing under an open photo is read or begins to disappear", async ({ harbor, phone }) => {
  const both = await begin(harbor, await phone());
  const { eve, ada } = both;
  writeFileSync(`${harbor.dir}/quay.jpg`, await scene(ada.page));
  await eve(["attach", GROUP, `${harbor.dir}/quay.jpg`]);
  await ada.visit(GROUP);
  await ada.page.getByAltText("Photo: quay.jpg").click();
  await expect(ada.page.getByRole("dialog")).toBeVisible();
  await eve(["send", GROUP, "--disappear=1h", "The code is 1111"]);
  await ada.reads(["The code is 1111"]);
  await settles(both, 1);
  const passHours = () =>
    ada.page.workers()[0].evaluate(() => {
      const { now } = Date;
      Date.now = () => now() + 2 * 3600_000;
      dispatchEvent(new MessageEvent("message", { data: { order: "shown" } }));
    });
  await passHours();
  await settles(both, 2);
  await ada.tap("Close");
  await expect(ada.page).toHaveTitle("Hawser");
  await expect.poll(() => passHours().then(() => ada.saved().count())).toBe(2);
});

test("sending passes no unread mention", async ({ harbor, phone }) => {
  const { ada, fill } = await begin(harbor, await phone());
  await fill(200, 120);
  await ada.visit(GROUP);
  await ada.sees("Crate 0.");
  await ada.say("On my way");
  await expect(ada.saved().last()).toHaveText("On my way");
  await expect(ada.page).toHaveTitle("(200) Hawser");
  await ada.tap("Go to the next mention");
  await expect(ada.page.getByText("Crate 120.")).toBeInViewport();
});

test("a jump that lands at the end passes nothing, and going to the latest does", async ({
  harbor,
  phone,
}) => {
  const both = await begin(harbor, await phone());
  const { ada, fill } = both;
  await fill(200, 150, 195);
  await ada.visit(GROUP);
  for (const text of ["Crate 150.", "Crate 195."]) {
    await ada.tap("Go to the next mention");
    await expect(ada.page.getByText(text)).toBeInViewport();
  }
  await settles(both, 200);
  await ada.visit();
  await ada.page.getByRole("searchbox").fill("197");
  await ada.follow(ada.page.locator(".hit"));
  await expect(ada.saved().last()).toBeInViewport();
  await settles(both, 201);
  await ada.visit();
  await ada.page.getByRole("searchbox").fill("150");
  await ada.follow(ada.page.locator(".hit", { hasText: "Crate 150." }));
  await ada.tap(/^Go to the latest/);
  await expect(ada.page).toHaveTitle("Hawser");
});

// Bug WT14.
test("a reload finds the count of unread messages as it was last shown", async ({
  harbor,
  phone,
}) => {
  const { ada, fill } = await begin(harbor, await phone());
  await fill(100, 99);
  await ada.visit(GROUP);
  await ada.tap("Go to the next mention");
  await expect(ada.saved().last()).toBeInViewport();
  await ada.sees("100 unread");
  await ada.page.reload();
  await expect(ada.page).toHaveTitle(/100/);
  // The page leaves the chat and reloads in the very task that shows the count as gone.
  await ada.page.evaluate(() => {
    const leave = () =>
      document.title === "Hawser" && (history.replaceState(null, "", "#/"), location.reload());
    new MutationObserver(leave).observe(document.head, { childList: true, subtree: true });
  });
  await Promise.all([ada.page.waitForEvent("load"), ada.tap(/^Go to the latest/)]);
  await ada.sees("eve: Crate");
  await expect(ada.page.locator(".badge")).toHaveCount(0);
});

test("the view follows the end while a long message is typed", async ({ harbor, phone }) => {
  const { eve, ada, fill, box } = await begin(harbor, await phone());
  await fill(40);
  await ada.visit(GROUP);
  await ada.tap(/^Go to the latest/);
  await box.pressSequentially("Unhook the lashings on bay four. ".repeat(4), { delay: 20 });
  await eve(["send", GROUP, "Stop the crane"]);
  await expect(ada.saved().filter({ hasText: "Stop the crane" })).toBeInViewport();
});

test("a double tap cancels one queued message, whose buttons are in view", async ({
  harbor,
  phone,
}) => {
  const { ada, fill } = await begin(harbor, await phone({ reducedMotion: "no-preference" }));
  await fill(40);
  await ada.visit(GROUP);
  await ada.tap(/^Go to the latest/);
  await ada.offline(async () => {
    for (const text of ["Word 1", "Word 2", "Word 3"]) await ada.say(text);
    const buttons = ada.page.getByRole("button", { name: "Do not send" });
    await expect(buttons.nth(2)).toBeInViewport({ ratio: 0.9 });
    await doubleTap(buttons.nth(1), () => expect(buttons).toHaveCount(2));
  });
  await expect(ada.saved().filter({ hasText: "Word" })).toHaveText(["Word 1", "Word 3"]);
});

test("sending an edit twice does not send the draft behind it", async ({ harbor, phone }) => {
  const { ada, box } = await begin(harbor, await phone());
  await ada.visit(GROUP);
  await ada.say("Berth 4");
  await box.fill("A private draft");
  const returns = () => expect(box).toHaveValue("A private draft");
  await ada.act("Berth 4", "Edit");
  await box.fill("Berth 7");
  await doubleTap(ada.page.getByRole("button", { name: "Send", exact: true }), returns);
  await ada.act("Berth 7", "Edit");
  await box.fill("Berth 9");
  await ada.page.clock.pauseAt(Date.now() + 3600_000);
  await box.press("Enter");
  await returns();
  await box.press("Enter");
  await ada.page.clock.resume();
  await ada.say("Last");
  await ada.reads(["Berth 9", "Last"]);
});

// Bug WA3.
test("a double tap that closes a sheet does not send the draft under it", async ({
  harbor,
  phone,
}) => {
  const { ada, eve, box } = await begin(harbor, await phone({ permissions: ["clipboard-write"] }));
  await eve(["send", GROUP, "Berth 4"]);
  await ada.visit(GROUP);
  await box.fill("A private draft");
  const send = (await ada.page.getByRole("button", { name: "Send", exact: true }).boundingBox())!;
  await ada.act("Berth 4");
  const copy = ada.page.getByRole("button", { name: "Copy" });
  await copy.hover();
  const row = (await copy.boundingBox())!;
  const [x, y] = [send.x + send.width / 2, Math.max(send.y + 8, row.y + 8)];
  await ada.page.clock.pauseAt(Date.now() + 600_000);
  await ada.page.mouse.click(x, y);
  await expect(copy).toHaveCount(0);
  await ada.page.clock.runFor(450);
  await ada.page.mouse.click(x, y);
  await ada.page.clock.resume();
  await ada.say("Last");
  await ada.reads(["Berth 4", "Last"]);
});

test("a double tap unblocks one person", async ({ harbor, phone }) => {
  const { ada } = await begin(harbor, await phone());
  await ada.visit("You and your devices", /^Blocked people/);
  const buttons = ada.page.getByRole("button", { name: "Unblock" });
  const block = async (person: string, count: number) => {
    await harbor.member(person);
    await ada.page.getByLabel("Find someone to block").fill(person);
    await ada.tap("Block");
    await ada.page
      .getByRole("dialog")
      .getByRole("button", { name: /^Block/ })
      .click();
    await expect(ada.page.locator(".item", { hasText: person })).toContainText("Unblock");
    await expect(buttons).toHaveCount(count);
  };
  await block("bram", 1);
  await block("chidi", 2);
  await doubleTap(buttons.first(), () => expect(buttons).toHaveCount(1));
  await block("dara", 2);
});

// Bug VC6.
test("a message whose edge alone is in view does not begin to disappear", async ({
  harbor,
  phone,
}) => {
  const both = await begin(harbor, await phone());
  const { eve, ada, fill } = both;
  await fill(30);
  await eve(["send", GROUP, "--disappear=1h", "The code is 1111"]);
  await eve(["send", GROUP], "Later\n".repeat(10));
  await expect(ada.page).toHaveTitle("(41) Hawser");
  await ada.visit(GROUP);
  const bubble = ada.page.locator(".bubble", { hasText: "The code is 1111" });
  const timer = bubble.getByRole("img", { name: "Will disappear" });
  await bubble.evaluate((it) => {
    const view = it.closest(".scroll")!;
    view.scrollTop += it.getBoundingClientRect().top - view.getBoundingClientRect().bottom + 4;
  });
  await expect(bubble).toBeInViewport();
  await eve(["send", GROUP, "One more"]);
  await expect(ada.page.locator(".bubble", { hasText: "One more" })).toHaveCount(1);
  await expect(bubble.locator("span[hidden]")).toHaveCount(1);
  await bubble.evaluate((it) => it.scrollIntoView({ block: "center" }));
  await expect(bubble.locator("span[hidden]")).toHaveCount(0);
  await expect(timer).toHaveCount(1);
});

// Bug VC6.
test("a burst after a reply past unread messages stops at its first", async ({ harbor, phone }) => {
  const { eve, ada, fill } = await begin(harbor, await phone());
  await fill(60);
  await ada.visit(GROUP);
  await ada.sees("Crate 0.");
  await ada.say("On my way");
  await expect(ada.saved().last()).toHaveText("On my way");
  await ada.page.clock.pauseAt(Date.now() + 600_000);
  await eve(["send", GROUP], Array.from({ length: 40 }, (_, n) => `Pallet ${n}.`).join("\n"));
  await expect(ada.page).toHaveTitle("(100) Hawser");
  await expect(ada.page.getByRole("button", { name: "Go to the latest" })).toBeVisible();
  await expect(ada.page.locator(".bubble", { hasText: "Pallet 0." })).toBeInViewport();
});
