// Choosing people, and what a group's rules and limits leave to a member.

import { expect } from "@playwright/test";
import { LINKS } from "./links";
import { begin, button, GROUP } from "./pair";
import { deviceWorker, test } from "./phone";

for (const [link, slowed] of LINKS) {
  // Bug WW9.
  slowed(
    `whoever a file names in any case is ticked, and can be spared, on ${link}`,
    async ({ harbor, thin }) => {
      const { ada, eve } = await begin(harbor, await thin());
      await Promise.all(["ben", "cho", "dan"].map((it) => harbor.member(it)));
      await eve(["policy", GROUP, "--promote=ada"]);
      const tick = (name: string) => ada.page.getByRole("checkbox", { name });
      const choose = (text: string) =>
        ada.page
          .getByLabel("From a file")
          .setInputFiles({ name: "list.txt", mimeType: "text/plain", buffer: Buffer.from(text) });
      await ada.sees("Admins: ");

      await ada.manage(GROUP, "Members", "Add people");
      await choose("BEN\nCho\nDan\nben\n");
      await expect(tick("dan")).toBeChecked();
      await tick("dan").uncheck();
      await ada.sees("2 people: ben and cho");
      await ada.tap(/^Add 2/);
      await ada.visit(GROUP);
      await ada.sees("ben and cho joined");

      await ada.manage(GROUP, "Members");
      await choose("Ben\nCho\n");
      for (const name of ["ben", "cho"]) await expect(tick(name)).toBeChecked();
      await tick("cho").uncheck();
      for (const name of ["Remove 1", "Remove"]) await ada.tap(name);
      await expect(tick("ben")).toHaveCount(0);
      await expect(tick("cho")).toBeVisible();
    },
  );
}

// Bugs XL8 and KA4.
test("a sender is told of a spent quota, and of devices that are passed by", async ({
  harbor,
  phone,
}) => {
  await harbor.configure("archive", "person_mib_per_day = 1");
  const { ada } = await begin(harbor, await phone());
  // Only a full group, or a bad key package, has the relays give this count. The core's tests make those.
  await deviceWorker(ada.page).evaluate(() => {
    const { postMessage } = self;
    self.postMessage = (news: any[]) => {
      for (const { value } of news) if (value?.passedBy === 0) value.passedBy = 2;
      postMessage(news);
    };
  });
  await ada.say("Berth 4");
  await ada.sees("2 new devices of this group’s members could not be added");
  for (let n = 0; n < 12; n++) await ada.say(`${n} ${"Crate ".repeat(20_000)}`);
  await ada.sees("Waiting until your quota has room");
});

test("a member can delete her own message where only admins post", async ({ harbor, phone }) => {
  const { ada, eve } = await begin(harbor, await phone());
  await ada.say("Regretted");
  await ada.reads(["Regretted"]);
  await eve(["policy", GROUP, "--post=admins"]);
  await ada.sees("Only admins can post here");
  await ada.act("Regretted");
  await expect(button(ada, "Copy")).toBeVisible();
  test.fail(true, "Bug XF10");
  expect(await button(ada, "Delete for everyone").count()).toBe(1);
});
