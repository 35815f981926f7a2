import { expect } from "@playwright/test";
import { test } from "./phone";

test("a stranger's group is a request, which can be accepted or declined", async ({
  harbor,
  phone,
}) => {
  const bram = await (await phone()).join(await harbor.invite("bram"));
  const [ada, eve] = [await harbor.member("ada"), await harbor.member("eve")];
  await ada(["create", "Night shift", "bram"]);
  await eve(["create", "Free prizes", "bram"]);
  await eve(["send", "Free prizes", "Send me your badge"]);
  const request = bram.page.getByRole("region", { name: "Request" });

  await bram.visit("Night shift");
  await expect(request).toContainText("You were added by ada");
  await bram.tap("Accept");
  await expect(request).toHaveCount(0);

  await bram.visit("Free prizes");
  await bram.reads(["Send me your badge"]);
  await bram.tap("Decline");
  await ada(["create", "Day shift", "bram"]);
  await bram.sees("Day shift");
  await bram.page.reload();
  await bram.visit("Day shift");
  await bram.sees("You were added by ada. Earlier messages");
  await expect(request).toHaveCount(0);
  await bram.visit();
  await expect(bram.page.getByRole("link", { name: "Free prizes" })).toHaveCount(0);
  await bram.page.getByRole("searchbox", { name: "Search" }).fill("badge");
  await bram.sees("Nothing found");
});

test("an admin deletes another's message, and a member cannot", async ({ harbor, phone }) => {
  const bram = await (await phone()).join(await harbor.invite("bram"));
  const [ada, eve] = [await harbor.member("ada"), await harbor.member("eve")];
  await ada(["create", "Quay", "bram", "eve"]);
  const [rules] = await ada(["send", "Quay", "House rules"]);
  const [spam] = await eve(["send", "Quay", "Buy watches"]);
  await eve(["send", "Quay", "Buy pills"]);
  await expect(eve(["delete", "Quay", `${rules.record}`])).rejects.toThrow("not an admin");
  await ada(["delete", "Quay", `${spam.record}`]);
  await bram.visit("Quay");
  await bram.sees("This message was deleted by an admin");
  await bram.act("Buy pills");
  await bram.sees("Reply");
  await expect(bram.page.getByText("Delete for everyone")).toHaveCount(0);

  await ada(["policy", "Quay", "--promote", "bram"]);
  await bram.tap("Delete for everyone");
  await bram.tap("Yes, delete it");
  await expect.poll(() => eve(["search", "Quay", "Buy"])).toEqual([]);
});

test("a blocked person is refused until unblocked, and their requests stay until declined", async ({
  harbor,
  phone,
}) => {
  const bram = await (await phone()).join(await harbor.invite("bram"));
  const eve = await harbor.member("eve");
  await harbor.member("max");
  await eve(["create", "Free prizes", "bram"]);
  await bram.visit("Free prizes");
  await bram.sees("You were added by");
  await bram.tap("Block");
  await bram.tap("Block them");
  await bram.sees("whom you have blocked");
  await eve(["create", "More prizes"]);
  // The relays have the block once they refuse her.
  await expect(async () => {
    await expect(eve(["create", "Prizes again", "bram"])).rejects.toThrow("has blocked you");
  }).toPass();
  await bram.tap("Decline all");
  await bram.tap("Decline them");
  await bram.page.waitForURL(/#\/$/);
  await expect(bram.page.getByRole("link", { name: "prizes" })).toHaveCount(0);

  await bram.visit("You and your devices", "Blocked people");
  await bram.page.getByRole("searchbox", { name: "Find someone to block" }).fill("ma");
  await bram.tap("Block");
  await bram.tap("Block them");
  const lifts = bram.page.getByRole("button", { name: "Unblock" });
  await expect(lifts).toHaveCount(2);
  await lifts.first().click();
  await expect(lifts).toHaveCount(1);
  await eve(["add", "More prizes", "bram"]);
  await bram.visit("More prizes");
});

test("a request that has ended stays until it is cleared", async ({ harbor, phone }) => {
  const bram = await (await phone()).join(await harbor.invite("bram"));
  const eve = await harbor.member("eve");
  await eve(["create", "Free prizes", "bram"]);
  await eve(["send", "Free prizes", "Send me your badge"]);
  await eve(["remove", "Free prizes", "bram"]);
  await bram.visit("Free prizes");
  await bram.sees("This request has ended.");
  await bram.reads(["Send me your badge"]);
  await bram.tap("Clear");
  await bram.page.waitForURL(/#\/$/);
  await expect(bram.page.getByRole("link", { name: "prizes" })).toHaveCount(0);
});

test("the app says who has blocked an addition", async ({ harbor, phone }) => {
  const eve = await (await phone()).join(await harbor.invite("eve"));
  const bram = await harbor.member("bram");
  await harbor.member("max");
  await bram(["block", "eve"]);
  await eve.visit("New group");
  await eve.page.getByLabel("Name", { exact: true }).fill("Prizes");
  for (const name of [/max/, /bram/]) await eve.page.getByRole("checkbox", { name }).check();
  await eve.tap(/^Create/);
  await eve.sees("this person has blocked you from adding them");
});
