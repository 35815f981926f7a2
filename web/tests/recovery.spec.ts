import { expect } from "@playwright/test";
import { test } from "./phone";

test("a person is added before enrolling, and a recovery code brings her group and role back", async ({
  harbor,
  phone,
}) => {
  const ada = await (await phone()).join(await harbor.invite("ada"));
  const link = await harbor.invite("noor");
  const code = await harbor.invite("noor", undefined, "--recovery");
  await ada.visit("New group");
  await ada.page.getByLabel("Name", { exact: true }).fill("Quay");
  await ada.page.getByRole("checkbox", { name: /noor.*No device yet/ }).check();
  await ada.tap(/^Create/);
  await ada.sees("noor was added by ada, with no device yet");
  await ada.manage("Quay", "Members");
  await ada.page.getByRole("checkbox", { name: /noor.*No device yet/ }).check();
  await ada.tap("Make admin");
  await expect(ada.page.getByText("Admin", { exact: true })).toHaveCount(2);

  const lost = await (await phone()).join(link);
  await lost.visit("Quay");
  await lost.sees("You were added by ada");
  await lost.say("On my first phone");
  await lost.reads(["On my first phone"]);

  const found = await phone();
  await found.page.goto(code);
  await found.sees("It revokes all your other devices");
  await found.accept(code);
  await found.sees("Quay");
  await found.visit("Quay");
  await found.sees("You were added.");
  await expect(found.page.getByRole("region", { name: "Request" })).toHaveCount(0);
  await lost.sees(/revoked/);
  await ada.visit("Quay");
  // Bug WP12.
  await expect(ada.page.locator("[data-position]", { hasText: "noor joined" })).toHaveText([
    /noor joined(?! on)/,
    /noor joined on a new device/,
  ]);
  await ada.say("Welcome back");
  await found.reads(["Welcome back"]);
  await expect(lost.page.getByText("Welcome back")).toHaveCount(0);
  await found.manage("Quay");
  await found.sees("Edit name and topic");
});

// Bugs WF1 and WF5.
test("a recovered phone says which groups it waits for, and gets what was written offline", async ({
  harbor,
  phone,
}) => {
  const ada = await (await phone()).join(await harbor.invite("ada"));
  await harbor.member("noor");
  const code = await harbor.invite("noor", undefined, "--recovery");
  await ada.visit("New group");
  await ada.page.getByLabel("Name", { exact: true }).fill("Quay");
  await ada.page.getByRole("checkbox", { name: /noor/ }).check();
  await ada.tap(/^Create/);
  await ada.sees(/noor (joined|was added)/);

  const found = await phone();
  const words = ["one", "two", "three"];
  await ada.offline(async () => {
    await found.join(code);
    await found.sees("Waiting to join 1 group");
    await expect(found.page.getByText("No groups yet")).toHaveCount(0);
    for (const text of words) await ada.say(text);
  });
  await found.visit("Quay");
  await found.reads(words);
  await found.visit();
  await expect(found.page.getByText("Waiting to join")).toHaveCount(0);
});
