import { execFileSync } from "node:child_process";
import { readFileSync } from "node:fs";
import { expect } from "@playwright/test";
import { APP, FIXTURES, test } from "./fixture";

// upgrades.write.ts shows what Ada and Chidi did.
test("a profile that release 0.1.0 wrote opens whole, and goes on talking", async ({ fixture }) => {
  execFileSync("tar", ["xf", `${FIXTURES}/0.1.0/browser.tar.xz`], { cwd: fixture.dir });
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
});
