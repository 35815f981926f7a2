// A person's further devices get her groups, or say why not.

import { setTimeout as sleep } from "node:timers/promises";
import { expect } from "@playwright/test";
import { begin, GROUP } from "./pair";
import { test } from "./phone";
import { Uplink } from "./uplink";

// Bugs WP2 and WP4.
test("a device that is linked on a slow link that drops gets the groups", async ({
  harbor,
  phone,
}) => {
  const permissions = ["clipboard-read", "clipboard-write"];
  const { ada, eve } = await begin(harbor, await phone({ permissions }));
  await ada.visit("You and your devices");
  await ada.tap("Link a device");
  await ada.tap("Copy the link instead");
  await ada.sees("Copied");
  const link = await ada.readPasscode(
    await ada.page.evaluate(() => navigator.clipboard.readText()),
  );

  const uplink = await new Uplink().start();
  const tablet = await phone({ proxy: uplink.proxy, serviceWorkers: "block" });
  tablet.page.on("close", () => uplink.stop());
  await tablet.page.goto(link);
  await expect(tablet.page.getByLabel("Passcode")).toBeVisible();
  // That is enough to enrol, and too little for its key packages.
  Object.assign(uplink, { bytesPerS: 12_500, dropsAfter: 4000 });
  await tablet.accept(link);
  await ada.glimpses("Your new device is linked");
  await expect.poll(() => uplink.drops).toBeGreaterThan(1);
  // The old phone used to give up after 7.5 s.
  await sleep(10_000);
  await expect(tablet.page.getByText(GROUP)).toHaveCount(0);

  uplink.dropsAfter = Infinity;
  await tablet.sees(GROUP);
  await eve(["send", GROUP, "Berth 4"]);
  for (const device of [tablet, ada]) {
    await device.visit(GROUP);
    await device.reads(["Berth 4"]);
    await expect(device.page.getByText("Not done")).toHaveCount(0);
  }
});

// Bug FB7.
test("a device whose invitation was passed over says so", async ({ harbor, phone }) => {
  await harbor.member("ada");
  const earlier = await harbor.invite("ada", undefined, "--another-device");
  const later = await harbor.invite("ada", undefined, "--another-device");
  const [first, second] = [await (await phone()).join(later), await (await phone()).join(earlier)];
  const news = "A later invitation of yours was used first";
  await second.sees(news);
  await expect(first.page.getByText(news)).toHaveCount(0);
  await second.page.reload();
  await second.sees(news);
  await second.tap("Dismiss");
  await expect(second.page.getByText(news)).toHaveCount(0);
});
