// What a screen says is true of the present state.

import { expect } from "@playwright/test";
import { barriers } from "./axe";
import { passcodes } from "./harbor";
import { begin, box, button, GROUP } from "./pair";
import { deviceWorker, test } from "./phone";

// Bugs WP5, N660, WP7, WP10 and WP12.
test("a stranger's group says what is so, and can be deleted once it is left", async ({
  harbor,
  phone,
}) => {
  const [eve, ada] = [await harbor.member("eve"), await phone()];
  const link = await harbor.invite("ada");
  await ada.page.goto(link);
  await ada.page.getByLabel("Passcode").fill(passcodes.get(link)!);
  await button(ada, "Join as ada").evaluate((it: HTMLElement) => (it.click(), it.click()));
  await ada.sees("No groups yet");
  expect(await ada.page.evaluate("[...glimpses].join()")).not.toContain("variant");

  await eve(["create", "Prizes", "ada"]);
  await ada.visit("Prizes");
  await ada.sees("You were added by eve. Do you want to be in this group?");
  await ada.manage("Prizes", "Members");
  await ada.sees("2 members");
  await eve(["remove", "Prizes", "ada"]);
  await ada.sees("You are no longer in this group.");
  await expect(ada.page.getByText("0 members")).toHaveCount(0);
  await ada.visit("Prizes");
  await expect(ada.page.getByRole("alert")).toContainText("no longer");
  await expect(button(ada, "Accept")).toHaveCount(0);

  await eve(["create", "Offers", "ada"]);
  await ada.visit("Offers");
  await ada.say("Who is this?");
  await ada.reads(["Who is this?"]);
  await ada.manage("Offers");
  for (const name of ["Leave group", "Leave", "Delete this group here", "Delete it"]) {
    await ada.tap(name);
  }
  const line = ada.page.getByRole("link", { name: "Offers" });
  await ada.sees("Prizes");
  await expect(line).toHaveCount(0);
  await eve(["send", "Offers", "Come back"]);
  await eve(["create", GROUP, "ada"]);
  await ada.page.reload();
  await ada.sees(GROUP);
  await expect(line).toHaveCount(0);
  await eve(["add", "Offers", "ada"]);
  await expect(line).toHaveCount(1);
});

// Bugs WP9 and WK13.
test("a revoked phone says that it is, and takes a recovery code", async ({ harbor, phone }) => {
  const { ada, eve } = await begin(harbor, await phone());
  await ada.visit();
  await eve(["send", GROUP, "Hello"]);
  await expect(ada.page).toHaveTitle("(1) Hawser");
  await (await phone()).join(await harbor.invite("ada", undefined, "--recovery"));
  await ada.sees("can no longer connect");
  await ada.visit("You and your devices");
  await expect(ada.page.getByRole("switch", { name: "Notifications" })).toBeDisabled();
  await ada.sees("None can come");
  await ada.page.evaluate(`
    Object.defineProperty(Notification, "permission", { value: "granted" });
    ServiceWorkerRegistration.prototype.getNotifications = async () =>
      [{ tag: "a group", close: () => (self.isClosed = true) }];
  `);
  const code = await harbor.invite("ada", undefined, "--recovery");
  await ada.page.goto(code);
  await ada.sees("holds an old device of ada");
  expect(await barriers(ada)).toEqual([]);
  for (const name of ["Erase it, and go on", "Erase"]) await ada.tap(name);
  await ada.sees("This is the recovery code of ada");
  await expect(ada.page).toHaveTitle("Hawser");
  await expect.poll(() => ada.page.evaluate("self.isClosed")).toBe(true);
  await ada.accept(code);
  await expect(ada.page.getByRole("heading", { name: "Harborline", exact: true })).toBeVisible();
});

// Bugs WT8, VA6, VA7 and N661.
test("a mention is of the person who is meant", async ({ harbor, phone }) => {
  const { ada, eve } = await begin(harbor, await phone());
  const ben = await (await phone()).join(await harbor.invite("ben"));
  await harbor.invite("ben de Wit");
  const [dara] = await Promise.all(["dara", "ben de Vries"].map((it) => harbor.member(it)));
  await dara(["name", "Dara Quinn"]);
  await eve(["add", GROUP, "ben", "ben de Wit", "dara"]);
  await ada.sees("ben de Wit was added");
  await box(ada).fill("@qui");
  await expect(ada.page.getByRole("group", { name: "Mention" })).toContainText("Dara Quinn");

  const mentions = ["@ben—stop", "stop—@ben", "-@ben takes bay 4", "@eve/@ben"];
  const others = ["https://example.org/@ben", "example.org/@ben", "@ben-ali", "@ben de Wit, go"];
  for (const text of [...mentions, ...others]) await ada.say(text);
  await ada.reads([...mentions, ...others]);
  await ada.offline(async () => {
    await ada.say("@ben de Vries, go");
    await eve(["add", GROUP, "ben de Vries"]);
  });
  await ben.visit(GROUP);
  await ben.reads([...mentions, ...others, "@ben de Vries, go"]);
  await expect(ben.page.locator(".mentions .words")).toHaveText(mentions);
});

// Bugs WP11, WP12 and N663.
test("every epoch can be compared, and limits and waits are put plainly", async ({
  harbor,
  phone,
}) => {
  const { ada, eve } = await begin(harbor, await phone());
  await ada.visit(GROUP, "Safety");
  const [{ epoch }] = await eve(["verify", GROUP]);
  await ada.sees(`Epoch ${epoch}`);
  const codes: string[] = [];
  await ada.offline(async () => {
    for (const _ of [1, 2, 3]) {
      await eve(["rotate", GROUP]);
      codes.push((await eve(["verify", GROUP]))[0].code);
    }
  });
  for (const [index, code] of codes.entries()) {
    await ada.page.getByRole("combobox").selectOption(`${epoch + 1 + index}`);
    await expect(ada.page.locator(".code")).toHaveText(code);
  }

  await eve(["policy", GROUP, "--promote=ada"]);
  await ada.manage(GROUP);
  await ada.tap("Edit name and topic");
  await ada.page.getByLabel("Topic", { exact: true }).fill("я".repeat(160));
  await ada.tap("Save");
  await ada.glimpses("take out 33 or more of its characters");
  await ada.tap("Close");

  await ada.offline(async () => {
    const [{ group }] = await eve(["create", "Canteen", "ada"]);
    const [{ record }] = await eve(["send", "Canteen", "Soup"]);
    await ada.page.evaluate(`location.hash = "#group=${group}&record=${record}"`);
    await ada.sees("Waiting for the message");
  });
  await ada.reads(["Soup"]);
});

/** Runs in the worker. Until a reload, each Hello announces only version 1 of the protocol. */
function outdate() {
  const { send } = WebSocket.prototype;
  WebSocket.prototype.send = function (data) {
    const frame = Uint8Array.from(data as Uint8Array);
    let at = 0;
    const varint = (): number =>
      frame[at] < 128 ? frame[at++] : frame[at++] - 128 + 128 * varint();
    // Past the tags and lengths of the Request and its Hello, field 1 is the version.
    for (let skipped = 0; skipped < 4; skipped++) varint();
    while (at < frame.length) {
      const tag = varint();
      if (tag >> 3 === 1) frame[at] = 1;
      const length = { 1: 8, 5: 4 }[tag % 8] ?? varint();
      if (tag % 8 !== 0) at += length;
    }
    send.call(this, frame);
  };
}

// Bug N550.
test("an app that is too old for the relays says so, and loses nothing", async ({
  harbor,
  phone,
}) => {
  const ben = await harbor.member("ben");
  const ada = await phone();

  await test.step("its invitation still works after the update", async () => {
    const link = await harbor.invite("ada");
    await ada.page.goto(link);
    await ada.sees("You are invited");
    await deviceWorker(ada.page).evaluate(outdate);
    await ada.accept(link);
    await ada.sees("To try again, close all");
    await expect(ada.page.getByText("ask for a new one")).toHaveCount(0);
    await ada.page.reload();
    await expect(ada.page.getByRole("heading", { name: "Harborline", exact: true })).toBeVisible();
  });

  await ben(["create", "Quay", "ada"]);
  await ada.visit("Quay");
  await ada.tap("Accept");
  await ada.say("Before");
  await ada.reads(["Before"]);
  await ada.offline(() => deviceWorker(ada.page).evaluate(outdate));
  await ada.sees("To try again, close all");
  await ada.say("Meanwhile");
  await ada.sees("Waiting for a connection");
  await ada.page.reload();
  await ada.reads(["Before", "Meanwhile"]);
});
