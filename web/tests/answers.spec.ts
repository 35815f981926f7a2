// What the page says of a change that is queued, refused or overtaken.

import { expect } from "@playwright/test";
import { opened } from "./burglar";
import type { Harbor } from "./harbor";
import { type Phone, test } from "./phone";

const GROUP = "Night shift";

const box = (phone: Phone) => phone.page.getByRole("textbox", { name: "Message" });

async function cutOff(phone: Phone) {
  await phone.page.evaluate(() => navigator.serviceWorker.ready.then(() => {}));
  await phone.page.context().setOffline(true);
  await phone.sees(/^\s*Offline/);
}

/** Chidi and Ada are the admins, and Eve is a member. Ada has just lost her connection. */
async function crew(harbor: Harbor, ada: Phone) {
  const [chidi, eve] = [await harbor.member("chidi"), await harbor.member("eve")];
  await ada.join(await harbor.invite("ada"));
  await chidi(["create", GROUP, "ada", "eve"]);
  await chidi(["policy", GROUP, "--promote=ada"]);
  await ada.visit(GROUP);
  await ada.tap("Accept");
  await ada.sees("Admins: ada and chidi");
  await cutOff(ada);
  return { chidi, eve };
}

for (const reload of [false, true]) {
  const when = reload ? "before a reload" : "since the app started";
  test(`nothing is sent until the user has seen the failure of a removal from ${when}`, async ({
    harbor,
    phone,
  }) => {
    const ada = await phone();
    const { chidi, eve } = await crew(harbor, ada);
    await ada.manage(GROUP, "Members");
    await ada.page.getByRole("checkbox", { name: "eve" }).check();
    await ada.tap("Remove 1");
    await ada.tap("Remove");
    await ada.visit(GROUP);
    await ada.say("Held for it");
    await ada.sees("Waiting until those who are leaving or being removed are gone");
    if (reload) await ada.page.reload();
    await box(ada).fill("Written just too late");
    await chidi(["policy", GROUP, "--demote=ada"]);
    await ada.page.context().setOffline(false);
    await ada.sees("Not sent: the removal that it was waiting for has failed");

    // She taps as the refusal comes, and taps again. The words come back, or are sent.
    const sent = ada.saved().filter({ hasText: "too late" });
    for (let tap = 0; tap < 2; tap++) {
      await ada.tap("Send");
      await expect.poll(async () => (await sent.count()) || box(ada).inputValue()).toBeTruthy();
      expect(await sent.count()).toBe(0);
    }
    expect(await eve(["search", GROUP])).toEqual([]);

    await ada.page.reload();
    await ada.sees("A removal that you asked for has failed");
    await ada.tap("I understand");
    await ada.tap("Send again");
    await expect.poll(() => eve(["search", GROUP])).toMatchObject([{ text: "Held for it" }]);
  });
}

test("a message that is sent again still disappears, and is still a reply", async ({
  harbor,
  phone,
}) => {
  const ada = await phone();
  const { chidi, eve } = await crew(harbor, ada);
  const choose = async (lifetime: { index: number } | string) => {
    await ada.manage(GROUP);
    await ada.page.getByLabel("Disappearing messages").selectOption(lifetime);
    await ada.visit(GROUP);
  };
  const [{ record }] = await chidi(["send", GROUP, "What is the code?"]);
  await ada.page.context().setOffline(false);
  await ada.reads(["What is the code?"]);
  await cutOff(ada);
  await choose("1 hour");
  await ada.act("What is the code?", "Reply");
  await ada.say("It is 7291");
  await ada.sees("It is 7291");
  await chidi(["policy", GROUP, "--demote=ada", "--post=admins"]);
  await ada.page.context().setOffline(false);
  await ada.sees("Not sent:");
  await chidi(["policy", GROUP, "--post=anyone"]);
  await choose({ index: 0 });
  await ada.tap("Send again");
  await ada.reads(["What is the code?", "It is 7291"]);
  const again = (await eve(["read", GROUP])).filter(({ text }) => text === "It is 7291");
  expect(again).toMatchObject([{ reply_to: record, lifetime_s: 3600 }]);
});

test("a queued rule and topic are shown as queued, and undo no other admin's", async ({
  harbor,
  phone,
}) => {
  const ada = await phone();
  const { chidi } = await crew(harbor, ada);
  await ada.manage(GROUP);
  await ada.tap("Edit name and topic");
  await ada.page.getByRole("textbox", { name: "Topic" }).fill("Berths 3 to 6");
  await ada.tap("Save");
  await ada.sees("Your change is on its way");
  await ada.page.getByRole("switch", { name: "Only admins can post" }).click();
  await chidi(["policy", GROUP, "--add=admins"]);
  await chidi(["rename", GROUP, "Day shift"]);
  await ada.visit(GROUP);
  await ada.sees("Your change is on its way");
  await ada.page.context().setOffline(false);
  await ada.sees("New rules: admins can post, admins can add");
  await ada.sees("ada changed the name or topic. The name is “Day shift”, and the topic “Berths 3");
  await expect(ada.page.getByText("Your change is on its way")).toHaveCount(0);
});

test("a topic that is turned down stays in its form", async ({ harbor, phone }) => {
  const ada = await phone();
  await crew(harbor, ada);
  await ada.manage(GROUP);
  await ada.tap("Edit name and topic");
  const [field, topic] = [ada.page.getByRole("textbox", { name: "Topic" }), "泊位".repeat(50)];
  await field.fill(topic);
  await ada.tap("Save");
  await ada.glimpses("This is too long");
  await expect(field).toHaveValue(topic);
  await field.fill("泊位");
  await ada.tap("Save");
  await ada.sees("Your change is on its way");
});

test("a change that is so already is no failure, and one without a seat is", async ({
  harbor,
  phone,
}) => {
  const ada = await phone();
  const { chidi } = await crew(harbor, ada);
  const flip = async (name: string) => {
    await ada.manage(GROUP);
    await ada.page.getByRole("switch", { name }).click();
    await ada.visit(GROUP);
    await ada.sees("Your change is on its way");
  };
  await flip("Only admins can add people");
  await chidi(["policy", GROUP, "--add=admins"]);
  await ada.page.context().setOffline(false);
  await ada.sees("admins can add");
  await ada.manage(GROUP);
  await expect(ada.page.getByRole("switch", { name: "Only admins can post" })).toBeEnabled();
  await ada.visit(GROUP);
  await cutOff(ada);
  await flip("Only admins can post");
  await chidi(["remove", GROUP, "ada"]);
  await ada.page.context().setOffline(false);
  await ada.sees("Not done: this device was out of the group by then");
  await expect(ada.page.locator(".remark", { hasText: "Not done" })).toHaveCount(1);
});

test("each request that fails is named, although the app was reloaded", async ({
  harbor,
  phone,
}) => {
  const ada = await phone();
  const { chidi } = await crew(harbor, ada);
  await ada.manage(GROUP);
  await ada.page.getByRole("switch", { name: "Only admins can post" }).click();
  await ada.tap("Edit name and topic");
  await ada.page.getByRole("textbox", { name: "Topic" }).fill("Berth 4");
  await ada.page.getByRole("textbox", { name: "Name" }).fill("Day shift");
  await ada.tap("Save");
  await expect(ada.page.getByRole("dialog")).toHaveCount(0);
  await chidi(["remove", GROUP, "ada"]);
  await ada.visit(GROUP);
  const address = ada.page.url();
  await ada.page.goto("about:blank");
  await ada.page.context().setOffline(false);
  await ada.page.goto(address);
  await ada.sees(/^Not done: .*\. You had asked to change who can post$/);
  await ada.sees(/^Not done: .*\. You had asked to change the name and the topic$/);
});

test("a queued name that is refused is reported, although the app was reloaded", async ({
  harbor,
  phone,
}) => {
  const ada = await (await phone()).join(await harbor.invite("ada"));
  await cutOff(ada);
  await ada.visit("You and your devices");
  // This is the quickest way to a refusal. Another is to change it too often.
  const field = ada.page.getByLabel("Your name in the directory");
  await field.evaluate((it) => it.removeAttribute("maxlength"));
  await field.fill("Ada".repeat(100));
  await ada.tap("Save");
  await expect.poll(async () => JSON.stringify(await opened(ada.page))).toContain("AdaAdaAda");
  await ada.visit();
  await ada.page.reload();
  await ada.page.context().setOffline(false);
  const notice = /Your name was not changed/;
  await ada.sees(notice);
  await ada.page.reload();
  await ada.sees(notice);
  await ada.tap("Dismiss");
  await expect(ada.page.getByText(notice)).toHaveCount(0);
});

test("a queued leave is shown as that, and then as done", async ({ harbor, phone }) => {
  const ada = await phone();
  await crew(harbor, ada);
  await ada.manage(GROUP);
  await ada.tap("Leave group");
  await ada.tap("Leave");
  await ada.sees("You are leaving this group");
  await ada.visit(GROUP);
  await ada.sees("You are leaving this group");
  await expect(box(ada)).toHaveCount(0);
  await ada.page.context().setOffline(false);
  await ada.sees("You keep what you have");
});

test("the last admin's successor can post, although nobody saw the admin leave", async ({
  harbor,
  phone,
}) => {
  const chidi = await harbor.member("chidi");
  const ada = await (await phone()).join(await harbor.invite("ada"));
  await chidi(["create", GROUP, "ada"]);
  await chidi(["policy", GROUP, "--post=admins"]);
  await ada.visit(GROUP);
  await ada.tap("Accept");
  await ada.sees("Only admins can post here");
  await cutOff(ada);
  await chidi(["leave", GROUP]);
  await ada.page.context().setOffline(false);
  await ada.say("I am in charge");
  await ada.reads(["I am in charge"]);
  await ada.sees("Admins: ada");
});

test("the list of groups warns of a request that has paused", async ({ harbor, phone }) => {
  const eve = await harbor.member("eve");
  const ada = await (await phone()).join(await harbor.invite("ada"));
  await eve(["create", GROUP, "ada"]);
  await ada.sees(GROUP);
  await eve(["send", GROUP], `${"word ".repeat(26_000)}\n`.repeat(80));
  await ada.sees("Paused: messages come 15 days late");
  await ada.visit(GROUP);
  await ada.sees("each message is fetched only when it is 15 days old");
});
