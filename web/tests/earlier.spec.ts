// A new phone gets the earlier messages, by a link or from a backup.

import { randomBytes } from "node:crypto";
import { readFileSync, writeFileSync } from "node:fs";
import { expect } from "@playwright/test";
import type { Harbor } from "./harbor";
import { LINKS } from "./links";
import { begin, GROUP } from "./pair";
import { deviceWorker, type Phone, test } from "./phone";

const PASSPHRASE = "tide tables for may";

async function downloaded(who: Phone, button: string) {
  const download = who.page.waitForEvent("download");
  await who.tap(button);
  return readFileSync(await (await download).path());
}

// Bug XF5.
test("a linked phone gets the history with what is unread, and shares marks and mutes", async ({
  harbor,
  phone,
}) => {
  const permissions = ["clipboard-read", "clipboard-write"];
  const { ada, eve, said } = await begin(harbor, await phone({ permissions }));
  const lines = Array.from({ length: 3000 }, (_, n) => `${n} ${"x".repeat(300)}`);
  await ada.visit();
  await eve(["send", GROUP], `${lines.join("\n")}\nBerth 4\n`);
  await eve(["disappear", GROUP, "1h"]);
  await eve(["send", GROUP, "Gate code"]);
  await eve(["disappear", GROUP, "0"]);
  await ada.visit("You and your devices");
  await ada.tap("Link a device");
  await ada.tap("Copy the link instead");
  await ada.sees("Copied");
  const link = await ada.page.evaluate(() => navigator.clipboard.readText());
  const tablet = await (await phone()).join(await ada.readPasscode(link));

  await expect(tablet.page.locator(".badge")).toHaveText("999+ unread");
  await ada.visit();
  await expect(ada.page.locator(".badge")).toHaveText("999+ unread");
  await tablet.visit(GROUP);
  await expect(tablet.saved().first()).toHaveText(lines[0]);
  await tablet.tap("Go to the latest, 999+ unread");
  await expect(tablet.saved().last()).toHaveText("Berth 4");
  // Only the old phone has the gate code.
  await expect(ada.page.locator(".badge")).toHaveText("1 unread");
  await tablet.page.reload();
  await expect(tablet.saved().last()).toHaveText("Berth 4");
  await expect(tablet.page.locator(".fresh")).toHaveCount(0);
  await tablet.manage(GROUP);
  const exported = async () => {
    await tablet.tap("Export as text");
    const text = String(await downloaded(tablet, "Export"));
    return text.split("\n").flatMap((it) => it.split(" eve: ").slice(1));
  };
  await expect.poll(async () => (await exported()).length).toBe(lines.length + 1);
  expect(await exported()).toEqual([...lines, "Berth 4"]);

  await ada.visit();
  await expect(ada.page.locator(".badge")).toHaveCount(1);
  await tablet.page.getByRole("switch", { name: /Mute/ }).click();
  const { record } = (await said()).find((it) => it.text === "Berth 4");
  await eve(["edit", GROUP, String(record), "Berth 5"]);
  await eve(["send", GROUP, "Later"]);
  await tablet.visit(GROUP);
  await expect(tablet.saved().last()).toHaveText("Later");
  await expect(tablet.saved().nth(-2)).toContainText("Berth 5");
  await tablet.manage(GROUP);
  await expect(ada.page.getByLabel("Muted")).toBeVisible();
  await tablet.page.getByRole("switch", { name: /Mute/ }).click();
  await expect(ada.page.getByLabel("Muted")).toHaveCount(0);
  // No mark passes the gate code, which no phone has shown.
  await expect(ada.page.locator(".badge")).toHaveText("2 unread");
});

// Bugs XF3 and XD9.
test("an unfinished link shows on both phones, and a revoked one can make a backup", async ({
  harbor,
  phone,
}) => {
  await harbor.configure("files", "total_gib = 0");
  const permissions = ["clipboard-read", "clipboard-write"];
  const { ada, eve } = await begin(harbor, await phone({ permissions }));
  await eve(["send", GROUP, "Berth 4"]);
  await ada.reads(["Berth 4"]);
  await ada.visit("You and your devices");
  await ada.tap("Link a device");
  await ada.tap("Copy the link instead");
  await ada.sees("Copied");
  const link = await ada.page.evaluate(() => navigator.clipboard.readText());
  const tablet = await (await phone()).join(await ada.readPasscode(link));
  await ada.sees(/The relays refuse the earlier messages/);
  await tablet.visit("You and your devices");
  await tablet.sees(/Fetching earlier messages/);

  await tablet.tap("Revoke");
  await tablet.sees(/Your earlier messages have not all reached this device/);
  await tablet.tap("Revoke for good");
  await tablet.sees(/Some earlier messages did not reach your new device/);
  await ada.sees(/You can still read what it has, and back that up/);
  await ada.tap("Back up your messages");
  await ada.page.getByLabel("Passphrase, of").fill(PASSPHRASE);
  await ada.page.getByLabel("The same again").fill(PASSPHRASE);
  await downloaded(ada, "Save the backup");
  await ada.sees("Saved 1 message.");
});

test("a backup brings the history to a recovered phone", async ({ harbor, phone }) => {
  const { ada, eve, said } = await begin(harbor, await phone());
  const code = await harbor.invite("ada", undefined, "--recovery");
  await eve(["send", GROUP], "Berth 4\nRegretted\n");
  await ada.reads(["Berth 4", "Regretted"]);
  await ada.visit("You and your devices");
  await ada.tap("Back up your messages");
  await ada.page.getByLabel("Passphrase, of").fill(PASSPHRASE);
  await ada.page.getByLabel("The same again").fill(PASSPHRASE);
  const backup = await downloaded(ada, "Save the backup");
  await ada.sees("Saved 2 messages");

  const next = await (await phone()).join(code);
  await eve(["send", GROUP, "Later"]);
  await eve(["delete", GROUP, String((await said())[1].record)]);
  await next.visit(GROUP);
  await next.reads(["Later"]);
  await next.visit("You and your devices");
  await next.tap("Restore a backup");
  for (const [bytes, passphrase, outcome] of [
    [backup, "wrong", "That passphrase does not open this backup"],
    [backup.subarray(0, -20), PASSPHRASE, "That backup is cut short or damaged"],
    [backup, PASSPHRASE, "Restored 1 message."],
  ] as const) {
    writeFileSync(`${harbor.dir}/backup`, bytes);
    await next.page.getByLabel("Backup file").setInputFiles(`${harbor.dir}/backup`);
    await next.page.getByLabel("Its passphrase").fill(passphrase);
    await next.tap("Restore");
    await next.sees(outcome);
  }
  await next.tap("Done");
  await next.visit(GROUP);
  await expect(next.saved().first()).toHaveText("Berth 4");
  await expect(next.page.getByText("Regretted")).toHaveCount(0);
});

/** Ada shows a request, a group that has removed her, an ended conversation and a group of one. */
async function withEndings(harbor: Harbor, browser: Phone) {
  const { ada, eve } = await begin(harbor, browser);
  const steward = await harbor.member("steward");
  await steward(["create", "Notices", "ada"]);
  await steward(["send", "Notices", "Meeting at six"]);
  await eve(["send", GROUP, "Berth 4"]);
  await eve(["send", "@ada", "A threat"]);
  await ada.reads(["Berth 4"]);
  await eve(["remove", GROUP, "ada"]);
  await eve(["leave", "@ada"]);
  await ada.visit("New group");
  await ada.page.getByLabel("Name", { exact: true }).fill("My notes");
  await ada.tap(/^Create/);
  await ada.say("Locker 1234");
  await showsAll(ada);
  return { ada, eve };
}

async function showsAll(who: Phone) {
  for (const [name, words] of [
    ["Notices", "Meeting at six"],
    [GROUP, "Berth 4"],
    [/^eve/, "A threat"],
    ["My notes", "Locker 1234"],
  ] as const) {
    await who.visit(name);
    await who.reads([words]);
  }
}

async function backUp(who: Phone, path: string, saying: string) {
  await who.visit("You and your devices");
  await who.tap("Back up your messages");
  await who.page.getByLabel("Passphrase, of").fill(PASSPHRASE);
  await who.page.getByLabel("The same again").fill(PASSPHRASE);
  writeFileSync(path, await downloaded(who, "Save the backup"));
  await who.sees(saying);
  await who.tap("Done");
}

async function restore(who: Phone, path: string, saying: string | RegExp) {
  await who.visit("You and your devices");
  await who.tap("Restore a backup");
  await who.page.getByLabel("Backup file").setInputFiles(path);
  await who.page.getByLabel("Its passphrase").fill(PASSPHRASE);
  await who.tap("Restore");
  await who.sees(saying);
  await who.tap("Done");
}

// Bug YP6.
test("a backup holds the files that the phone has", async ({ harbor, phone }) => {
  const { ada, eve } = await begin(harbor, await phone());
  const [code, file] = [await harbor.invite("ada", undefined, "--recovery"), `${harbor.dir}/file`];
  const plan = randomBytes(3 * 2 ** 20);
  writeFileSync(`${harbor.dir}/plan.bin`, plan);
  await eve(["attach", GROUP, `${harbor.dir}/plan.bin`]);
  expect((await downloaded(ada, "Download plan.bin")).equals(plan)).toBe(true);
  // The relays give a group's files to no device that has never had a seat there.
  await eve(["remove", GROUP, "ada"]);
  await backUp(ada, file, "Saved 1 message");

  const next = await (await phone()).join(code);
  await restore(next, file, "Restored 1 message.");
  await next.page.reload();
  await next.visit(GROUP);
  expect((await downloaded(next, "Download plan.bin")).equals(plan)).toBe(true);
});

// Bugs XF1 and XF2.
test("a backup brings back requests, ended chats and a group of one", async ({ harbor, phone }) => {
  const { ada, eve } = await withEndings(harbor, await phone());
  const [code, file] = [await harbor.invite("ada", undefined, "--recovery"), `${harbor.dir}/file`];
  await backUp(ada, file, "Saved 4 messages");

  const next = await (await phone()).join(code);
  await restore(next, file, "Restored 4 messages.");
  await next.page.reload();
  await showsAll(next);
  await next.sees("This device has only this group’s earlier messages");
  await next.manage("My notes");
  await next.tap("Delete this group here");
  await next.follow(next.page.getByRole("button", { name: "Delete it" }));
  await expect(next.page.getByRole("link", { name: GROUP })).toBeVisible();
  await expect(next.page.getByRole("link", { name: "My notes" })).toHaveCount(0);
  await restore(next, file, 'This leaves out 1 message of "My notes", as you deleted its messages');

  await eve(["add", GROUP, "ada"]);
  await eve(["send", GROUP, "Welcome back"]);
  await next.visit(GROUP);
  await next.reads(["Berth 4", "Welcome back"]);
});

// Bug XF1.
test("a link brings requests and ended chats", async ({ harbor, phone }) => {
  const permissions = ["clipboard-read", "clipboard-write"];
  const { ada } = await withEndings(harbor, await phone({ permissions }));
  await ada.visit("You and your devices");
  await ada.tap("Link a device");
  await ada.tap("Copy the link instead");
  await ada.sees("Copied");
  const link = await ada.page.evaluate(() => navigator.clipboard.readText());
  await showsAll(await (await phone()).join(await ada.readPasscode(link)));
});

/** Runs first in the worker. It holds back each step of a job until it is told to go on. */
const HOLD_STEPS = `globalThis.held = [];
  addEventListener("message", (event) => {
    if (event.data.name !== "step" || !held) return;
    event.stopImmediatePropagation();
    held.push(event.data);
  });
  globalThis.goOn = (steps = held) => {
    held = null;
    steps.forEach((data) => dispatchEvent(new MessageEvent("message", { data })));
  }`;

// Bugs XA3 and XF7.
test("an export waits for a backup, and a closed sheet hides no outcome", async ({
  harbor,
  phone,
}) => {
  const browser = await phone({ serviceWorkers: "block" });
  await browser.prefaceWorker(HOLD_STEPS);
  const { ada, eve } = await begin(harbor, browser);
  const worker = deviceWorker(ada.page);
  const files: Record<string, string> = {};
  ada.page.on("download", async (it) => {
    files[it.suggestedFilename().split(".")[1]] = readFileSync(await it.path(), "latin1");
  });
  await eve(["send", GROUP, "The vote is on Friday"]);
  await ada.reads(["The vote is on Friday"]);
  await ada.visit("You and your devices");
  await ada.tap("Back up your messages");
  await ada.page.getByLabel("Passphrase, of").fill(PASSPHRASE);
  await ada.page.getByLabel("The same again").fill(PASSPHRASE);
  await ada.tap("Save the backup");
  await expect.poll(() => worker.evaluate("held.length")).toBe(1);
  await ada.tap("Close");
  await ada.manage(GROUP);
  await ada.tap("Export as text");
  await ada.tap("Export");
  await worker.evaluate("goOn()");
  await expect.poll(() => Object.keys(files).sort()).toEqual(["backup", "txt"]);
  expect(files.txt).toContain("The vote is on Friday");
  expect(files.backup).toMatch(/^hawser history\n/);
  expect(files.backup).not.toContain("The vote");

  await ada.visit();
  await ada.sees("Back up your messages: done. Saved 1 message.");
  await ada.visit("You and your devices");
  await ada.tap("Restore a backup");
  const backup = { name: "backup", mimeType: "", buffer: Buffer.from(files.backup, "latin1") };
  await ada.page.getByLabel("Backup file").setInputFiles(backup);
  await ada.page.getByLabel("Its passphrase").fill("wrong");
  await worker.evaluate("held = []");
  await ada.tap("Restore");
  await ada.tap("Close");
  await worker.evaluate("goOn()");
  await ada.sees("Restore a backup: this failed. That passphrase does not open this backup");
});

for (const [link, slowed] of LINKS) {
  // Bugs XF6, XF8 and XF9.
  slowed(
    `a restored list reads as the old one did, and exports in local time, on ${link}`,
    async ({ harbor, thin }) => {
      const { ada, eve } = await begin(harbor, await thin());
      const [code, path] = [
        await harbor.invite("ada", undefined, "--recovery"),
        `${harbor.dir}/backup`,
      ];
      for (const name of ["Canteen", "Quiet"]) await eve(["create", name, "ada"]);
      await eve(["send", "Canteen", "Soup"]);
      const [{ time_ms }] = await eve(["send", GROUP, "Berth 4"]).then(() =>
        eve(["search", GROUP]),
      );
      await ada.reads(["Berth 4"]);
      for (const name of ["Canteen", "Quiet"]) {
        await ada.manage(name);
        await ada.page.getByRole("switch", { name: /Mute/ }).click();
      }
      await backUp(ada, path, "Saved 2 messages");

      const next = await (await thin({ timezoneId: "Asia/Kolkata" })).join(code);
      const lines = next.page.getByRole("navigation").locator("a.line");
      await eve(["status"]);
      await expect(lines).toHaveText([/You were added/, /You were added/, /You were added/]);
      await restore(next, path, "Restored 2 messages");
      await next.visit();
      await expect(lines).toHaveText([/Quiet/, /eve: Berth 4/, /eve: Soup/]);
      await expect(lines.filter({ has: next.page.getByLabel("Muted") })).toHaveText([
        /Quiet/,
        /Canteen/,
      ]);

      await next.manage(GROUP);
      await next.tap("Export as text");
      await next.sees(/leaves out .*reactions.*who joined or left/);
      const download = next.page.waitForEvent("download");
      await next.tap("Export");
      expect((await download).suggestedFilename()).toMatch(/^hawser-Night-shift-[\d-]+\.txt$/);
      const [time] = String(readFileSync(await (await download).path()))
        .split("\n")[1]
        .split(" ");
      expect(time).toMatch(/\+05:30$/);
      expect(Date.parse(time)).toBe(time_ms - (time_ms % 1000));
    },
  );
}
