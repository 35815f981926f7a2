// Has a released program and app write the profile that upgrades.spec.ts opens.

import { execFileSync } from "node:child_process";
import { appendFileSync, writeFileSync } from "node:fs";
import { expect } from "@playwright/test";
import { APP, FIXTURES, test } from "./fixture";
import { passcodes } from "./harbor";

const CONFIG = `
[web]
root = "../../app"
plain = true
[disk]
reserve_mib = 6
[cluster]
run_dir = "absent"
`;
/** The parts of a profile that hold what sites have stored. */
const STORAGE = ["IndexedDB", "File System", "WebStorage", "Local Storage"];

test("write a browser's profile", async ({ fixture }) => {
  fixture.prepare(process.env.APP!, 0);
  fixture.run("init", ".", "--name=Harborline", "--local=1");
  appendFileSync(`${fixture.dir}/nodes/relay-1/relay.toml`, CONFIG);
  for (const name of ["fetched", "queued"]) writeFileSync(`${fixture.dir}/${name}.txt`, name);
  await fixture.startRelay();
  fixture.run("enrol", fixture.run("invite", "chidi"));
  const [link, passcode] = fixture.run("invite", "ada", "--app", APP).split("\nPasscode: ");
  passcodes.set(link, passcode);
  const ada = await (await fixture.openBrowser()).join(link);

  fixture.run("create", "Office", "ada");
  fixture.run("topic", "Office", "Papers");
  fixture.run("send", "Office", "--disappear=30m", "Gone in half an hour");
  fixture.run("send", "Office", "--disappear=7days", "Gone in a week");
  await ada.visit("Office");
  await ada.say("Noted");
  await ada.reads(["Gone in half an hour", "Gone in a week", "Noted"]);
  await ada.manage("Office");
  await ada.page.getByRole("switch", { name: "Mute" }).click();
  await expect(ada.page.getByRole("switch", { name: "Mute" })).toBeChecked();

  fixture.run("--home=mallory", "enrol", fixture.run("invite", "mallory"));
  await ada.visit("You and your devices");
  await ada.page.getByLabel("Storage limit").selectOption("500000000");
  await ada.visit("You and your devices", "Blocked people");
  await ada.page.getByRole("searchbox", { name: "Find someone to block" }).fill("mal");
  await expect(ada.page.getByRole("button", { name: "Block", exact: true })).toHaveCount(1);
  await ada.tap("Block");
  await ada.tap("Block them");
  await expect(ada.page.getByRole("button", { name: "Unblock" })).toHaveCount(1);

  await ada.visit("New group");
  await ada.page.getByLabel("Name").fill("Quay");
  await ada.page.getByRole("checkbox", { name: "chidi" }).check();
  await ada.tap("Create group");
  await ada.sees("chidi joined");
  await ada.say("Frist");
  await ada.act("Frist", "Edit");
  await ada.say("First");
  await ada.say("A mistake");
  await ada.act("A mistake", "Delete for everyone", "Yes, delete it");
  await ada.reads(["First"]);
  fixture.run("attach", "Quay", "fetched.txt", "Fetched file");
  fixture.run("send", "Quay", "Question");
  await ada.act("Question", "👍");
  await ada.act("Question", "Reply");
  await ada.say("Answer");
  await ada.reads(["First", "Fetched file", "Question", "Answer"]);
  await Promise.all([ada.page.waitForEvent("download"), ada.tap("Download fetched.txt")]);

  await fixture.stopRelay();
  await ada.sees(/^\s*Offline/);
  fixture.hideFromBrowser();
  await fixture.startRelay();
  fixture.run("rotate", "Quay");
  fixture.run("send", "Quay", "Unread");
  await fixture.stopRelay();
  await ada.say("Queued");
  await ada.page.getByLabel("Attach photos or files").setInputFiles(`${fixture.dir}/queued.txt`);
  await ada.say("Queued file");
  await expect(ada.page.locator(".sending")).toHaveCount(2);
  await ada.page.getByRole("textbox", { name: "Message" }).fill("A draft");
  await ada.manage("Quay");
  await ada.tap("Edit name and topic");
  await ada.page.getByRole("textbox", { name: "Name" }).fill("North quay");
  await ada.tap("Save");
  await ada.page.waitForTimeout(2000);
  await fixture.closeBrowser();

  const paths = ["nodes", "terminal", "key", ...STORAGE.map((it) => `profile/Default/${it}`)];
  const tar = ["cJ", "--sparse", "--owner=0", "--group=0", "--numeric-owner", "--exclude=LOG*"];
  const archive = execFileSync("tar", [...tar, ...paths], { cwd: fixture.dir });
  writeFileSync(`${FIXTURES}/${process.env.RELEASE}/browser.tar.xz`, archive, { flag: "wx" });
});
