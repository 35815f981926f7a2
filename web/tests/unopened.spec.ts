// Bug WF2: a disappearing photo or file lasts until its user has had it.

import { writeFileSync } from "node:fs";
import { expect } from "@playwright/test";
import { begin, GROUP } from "./pair";
import { deviceWorker, test } from "./phone";
import { scene } from "./scene";

test("a photo and a file begin to disappear only once they have come", async ({
  harbor,
  phone,
}) => {
  const { ada, eve } = await begin(harbor, await phone());
  const passHours = () =>
    deviceWorker(ada.page).evaluate(() => {
      const { now } = Date;
      Date.now = () => now() + 2 * 3600_000;
      dispatchEvent(new MessageEvent("message", { data: { order: "shown" } }));
    });
  const leaves = (texts: string[]) =>
    expect.poll(() => passHours().then(() => ada.saved().allInnerTexts())).toEqual(texts);
  await ada.visit();
  writeFileSync(`${harbor.dir}/quay.jpg`, await scene(ada.page));
  writeFileSync(`${harbor.dir}/plan.txt`, "Bay four");
  const fleeting = [GROUP, "--disappear=1h"];
  await eve(["attach", ...fleeting, `${harbor.dir}/plan.txt`, "@ada the plan"]);
  await eve(["attach", ...fleeting, `${harbor.dir}/quay.jpg`, "The quay"]);
  await eve(["send", ...fleeting, "Only words"]);
  await expect(ada.page).toHaveTitle("(3) Hawser");
  await ada.offline(async () => {
    await ada.visit(GROUP);
    await ada.reads(["@ada the plan", "The quay", "Only words"]);
    await leaves(["@ada the plan", "The quay"]);
  });
  await expect(ada.page.getByAltText("Photo: quay.jpg")).toBeVisible();
  await leaves(["@ada the plan"]);
  await Promise.all([ada.page.waitForEvent("download"), ada.tap("Download plan.txt")]);
  await leaves([]);
});
