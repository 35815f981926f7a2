import { expect } from "@playwright/test";
import { test } from "./phone";

test("after a restore, an admin restarts a group once the other admin has connected", async ({
  harbor,
  phone,
}) => {
  const bram = await (await phone()).join(await harbor.invite("bram"));
  const ada = await harbor.member("ada");
  await ada(["create", "Quay", "bram"]);
  await ada(["policy", "Quay", "--promote=bram"]);
  await bram.visit("Quay");
  await bram.tap("Accept");
  await bram.say("Before");
  await expect.poll(() => ada(["search", "Quay", "Before"])).toHaveLength(1);

  await harbor.restore();
  await bram.tap("Restart");
  await bram.sees(/waits for devices that may know of a removal: ada/);
  await ada(["status"]);
  await bram.sees(/This group has been restarted/);
  await bram.reads(["Before"]);
  await bram.page.getByRole("link", { name: "Go to the new one" }).click();
  await bram.say("After");
  await bram.reads(["After"]);
  await expect.poll(() => ada(["search", "Quay", "After"])).toHaveLength(1);
});

test("a restart goes on without an admin who is away, once its people have been confirmed", async ({
  harbor,
  phone,
}) => {
  const bram = await (await phone()).join(await harbor.invite("bram"));
  const ada = await harbor.member("ada");
  await ada(["create", "Quay", "bram"]);
  await ada(["policy", "Quay", "--promote=bram"]);
  await bram.visit("Quay");
  await bram.tap("Accept");
  await bram.say("Before");
  await expect.poll(() => ada(["search", "Quay", "Before"])).toHaveLength(1);

  await harbor.restore();
  await bram.tap("Restart");
  await bram.tap("Go on without them");
  await bram.sees(/may have been removed or have left: ada, bram/);
  await bram.tap("Restart with these people");
  await bram.sees(/This group has been restarted/);
});
