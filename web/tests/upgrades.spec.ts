import { execFileSync } from "node:child_process";
import { readFileSync, writeFileSync } from "node:fs";
import { expect } from "@playwright/test";
import { APP, type Fixture, FIXTURES, test } from "./fixture";

test("a profile that release 0.1.0 wrote opens whole, and goes on talking", async ({ fixture }) => {
  await openWhole(fixture, "0.1.0");
});

for (const release of ["414cbc76", "f1688e7b", "598afa08"]) {
  test(`so does one that ${release} wrote, with its block and its limit`, async ({ fixture }) => {
    const ada = await openWhole(fixture, release);
    await ada.visit("You and your devices");
    await expect(ada.page.getByLabel("Storage limit")).toHaveValue("500000000");
    await ada.visit("You and your devices", "Blocked people");
    await expect(ada.page.getByRole("button", { name: "Unblock" })).toHaveCount(1);
    await ada.sees("mallory");
  });
}

/** upgrades.write.ts shows what Ada and Chidi did. */
async function openWhole(fixture: Fixture, release: string) {
  execFileSync("tar", ["xf", `${FIXTURES}/${release}/browser.tar.xz`], { cwd: fixture.dir });
  // The fixture has no operator's folder, from which to let the relay resume.
  const config = `${fixture.dir}/nodes/relay-1/relay.toml`;
  const unattended = "\n[cluster]\nlist_lifetime_s = 0";
  writeFileSync(config, readFileSync(config, "utf8").replace("\n[cluster]", unattended));
  fixture.prepare("dist", 60);
  await fixture.startRelay();
  let ada = await fixture.openBrowser();
  await ada.page.goto(`${APP}#/`);
  await expect(ada.page.getByRole("link", { name: "Office" }).getByLabel("Muted")).toBeVisible();
  await ada.visit("Office");
  await ada.reads(["Gone in a week", "Noted"]);
  await ada.sees("Papers");

  const said = ["First", "Fetched file", "Question", "Answer", "Unread", "Queued", "Queued file"];
  await ada.visit("North quay");
  await ada.reads(said);
  for (const text of ["chidi joined", "This message was deleted", "👍"]) {
    await ada.sees(text);
  }
  const downloading = ada.page.waitForEvent("download");
  await ada.tap(/ fetched\.txt$/);
  expect(readFileSync(await (await downloading).path(), "utf8")).toBe("fetched");
  await expect(ada.page.getByRole("textbox", { name: "Message" })).toHaveValue("A draft");
  await ada.tap("Send");
  said.push("A draft");
  await ada.reads(said);

  await test.step("the profile opens again, now with both releases' values", async () => {
    await fixture.closeBrowser();
    fixture.run("send", "North quay", "Welcome back");
    said.push("Welcome back");
    ada = await fixture.openBrowser();
    await ada.page.goto(`${APP}#/`);
    await ada.visit("North quay");
    await ada.reads(said);
  });

  const found = fixture.terminal("search", "North quay").filter(({ text }) => text);
  expect(found.map(({ text }) => text)).toEqual(said);
  fixture.run("save", "North quay", `${found[said.indexOf("Queued file")].record}`);
  expect(readFileSync(`${fixture.dir}/queued.txt`, "utf8")).toBe("queued");
  return ada;
}
