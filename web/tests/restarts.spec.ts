import { writeFileSync } from "node:fs";
import { expect } from "@playwright/test";
import { LINKS } from "./links";
import { box, button } from "./pair";
import { type Phone, test } from "./phone";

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

const chat = (who: Phone) => who.page.locator("main");
const lines = (who: Phone) => who.page.getByRole("navigation").getByRole("link", { name: "Quay" });
const isOffline = (who: Phone) => who.sees(/^\s*Offline/);

for (const [link, slowed] of LINKS) {
  // Bugs XB1 to XB3, and XB5 to XB9.
  slowed(
    `everybody gets a true account of a restore and a restart, on ${link}`,
    async ({ harbor, thin }) => {
      const join = async (person: string) => (await thin()).join(await harbor.invite(person));
      const [bram, cleo, dan] = await Promise.all(["bram", "cleo", "dan"].map(join));
      const ada = await harbor.member("ada");
      await bram.visit("New group");
      await bram.page.getByLabel("Name", { exact: true }).fill("Quay");
      for (const name of ["ada", "cleo", "dan"])
        await bram.page.getByRole("checkbox", { name }).check();
      await bram.tap(/^Create/);
      for (const who of [cleo, dan]) (await who.visit("Quay"), await who.tap("Accept"));
      writeFileSync(`${harbor.dir}/old.bin`, "From before");
      await ada(["attach", "Quay", `${harbor.dir}/old.bin`]);
      await cleo.say("Berth 4");
      await cleo.reads(["Berth 4"]);
      await ada(["send", "@cleo", "Hello"]);
      await cleo.visit("ada Direct");
      await cleo.say("Morning");
      await cleo.reads(["Hello", "Morning"]);

      await harbor.restore({
        afterBackup: async () => {
          await harbor.member("yara");
          await ada(["add", "Quay", "yara"]);
          for (const who of [bram, dan]) await who.sees("yara joined");
        },
        whileDown: async () => {
          await Promise.all([bram, cleo, dan].map(isOffline));
          await cleo.say("Are you there?");
          await cleo.visit("Quay");
          await cleo.act("Berth 4", "Edit");
          await cleo.say("Berth 5");
          const plan = {
            name: "plan.txt",
            mimeType: "text/plain",
            buffer: Buffer.from("Bay four"),
          };
          await cleo.page.getByLabel("Attach photos or files").setInputFiles(plan);
          await cleo.sees("plan.txt");
          await cleo.say("The plan");
          await cleo.sees("Waiting for a connection");
          await cleo.page.reload();
          await dan.say("Still here");
          await bram.manage("Quay", "Members");
          await bram.page.getByRole("checkbox", { name: "dan" }).check();
          for (const name of ["Remove 1", "Remove"]) await bram.tap(name);
        },
      });

      await slowed.step("a frozen group says what is so", async () => {
        await cleo.sees(/This group is frozen.*Ask an admin.*must be sent again/);
        await cleo.sees("Members who were away may never get its last messages");
        await expect(chat(cleo)).not.toContainText(/are not affected|Try again|misbehaved/);
        await dan.sees("This group is frozen");
      });

      await slowed.step("the admin is told who is out, and whom to add again", async () => {
        await bram.visit("Quay");
        await bram.tap("Restart");
        await bram.sees(/Left out.*: dan/);
        await expect(chat(bram)).not.toContainText(/Not done|Perhaps|no longer in|not a member/);
        await bram.page.getByRole("link", { name: "Go to the new one" }).click();
        await bram.sees("The restart could not add yara.");
        await bram.tap("Dismiss");
        await expect(chat(bram)).not.toContainText("could not add");
      });

      await slowed.step("a member can send again what waited", async () => {
        await cleo.sees("Go to the new one");
        await expect(chat(cleo)).not.toContainText(/Perhaps|no longer in|not a member/);
        const edit = cleo.page.locator(".failed", { hasText: "Berth 5" });
        await expect(edit).not.toContainText("again");
        await edit.getByRole("button", { name: "Copy" }).click();
        expect(await cleo.page.evaluate(() => navigator.clipboard.readText())).toBe("Berth 5");
        await cleo.tap("Send again");
        await bram.reads(["The plan"]);
        await bram.sees("plan.txt");
        await cleo.tap("Download old.bin");
        await cleo.sees(/no longer|has expired/);
        await cleo.visit();
        await expect(lines(cleo)).toHaveText([/The plan/, /Old.*has been restarted/]);
      });

      await slowed.step("somebody who is left out hears of it, with his app open", async () => {
        await dan.sees("This group has been restarted, so far without this device");
        await dan.sees(/Not sent.*if this device is added/);
        await expect(box(dan)).toHaveCount(0);
        await expect(button(dan, "Send again")).toHaveCount(0);
      });

      await slowed.step("a direct conversation is restarted, and has not ended", async () => {
        await cleo.visit("ada Direct");
        await cleo.tap("Restart");
        await cleo.sees("This conversation has been restarted");
        await expect(chat(cleo)).not.toContainText(/has ended/i);
        await cleo.tap("Send again");
        await cleo.visit("ada Direct");
        await cleo.reads(["Are you there?"]);
        expect(await ada(["search", "@cleo", "there"])).toHaveLength(1);
      });
    },
  );

  // Bugs XB6 and XB11.
  slowed(
    `after a restore a browser can be erased, or invited again, on ${link}`,
    async ({ harbor, thin }) => {
      const [fay, yara, zed] = await Promise.all([thin(), thin(), thin()]);
      const ada = await harbor.member("ada");
      await fay.join(await harbor.invite("fay"));
      await ada(["create", "Quay", "fay"]);
      await fay.visit("Quay");
      await fay.tap("Accept");
      const erase = async (who: Phone) => {
        await who.visit("You and your devices");
        for (const name of ["Erase this device", "Erase"]) await who.tap(name);
      };
      await harbor.restore({
        afterBackup: async () => {
          await yara.join(await harbor.invite("yara"));
          await zed.join(await harbor.invite("zed"));
        },
      });

      await fay.sees("This group is frozen");
      await fay.say("Berth 4");
      await fay.sees("Waiting until the relays have");
      await erase(fay);
      await fay.sees(/“Berth 4”, in Quay: the relays have lost part of the group/);

      await zed.sees("Ask your operator for a new invitation");
      await erase(zed);
      await zed.tap("Keep this device");
      await erase(zed);
      await zed.sees("So it cannot be revoked");
      await zed.tap("Erase it all the same");
      await zed.sees("Welcome to Hawser");

      const invitation = await harbor.invite("yara");
      await yara.page.goto("about:blank");
      await yara.page.goto(invitation);
      for (const name of ["Erase it, and go on", "Erase"]) await yara.tap(name);
      await yara.accept(invitation);
      await yara.sees("No groups yet");
      await ada(["create", "Berth", "yara"]);
      await yara.visit("Berth");
    },
  );
}
