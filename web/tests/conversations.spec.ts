// Settings and unsent words follow a conversation into its next group, and a person's phones share
// only what one of them has shown. Each is tried on a slow link too.

import { writeFileSync } from "node:fs";
import { expect } from "@playwright/test";
import { LINKS } from "./links";
import { begin, box, button, GROUP } from "./pair";
import type { Phone } from "./phone";

const mute = (who: Phone) => who.page.getByRole("switch", { name: /Mute/ });
const badge = (who: Phone) => who.page.locator(".badge").last();
const file = (name: string) => ({
  name,
  mimeType: "application/octet-stream",
  buffer: Buffer.alloc(20_000, name),
});

for (const [link, slowed] of LINKS) {
  // Bugs XT1 and XT3.
  slowed(
    `settings, drafts and failed words outlast an ending, on ${link}`,
    async ({ harbor, thin }) => {
      const { ada, eve } = await begin(harbor, await thin());
      const attach = async (name: string) => {
        await ada.page.getByLabel("Attach photos or files").setInputFiles(file(name));
        await ada.sees(name);
      };
      await eve(["send", "@ada", "Which berth?"]);
      await ada.manage("eve Direct");
      await ada.page.getByLabel("Disappearing messages").selectOption("1 hour");
      await mute(ada).click();
      await ada.visit("eve Direct");
      await ada.reads(["Which berth?"]);
      await ada.offline(async () => {
        await ada.act("Which berth?", "Reply");
        await ada.say("Berth 4");
        await attach("plan.bin");
        await ada.say("The plan");
        await expect(box(ada)).toHaveValue("");
        await attach("rota.bin");
        await box(ada).fill("Door code 9911");
        await eve(["leave", "@ada"]);
      });
      await expect(button(ada, "Send again")).toHaveCount(2);
      for (const left of [1, 0]) {
        await button(ada, "Send again").first().click();
        await expect(button(ada, "Send again")).toHaveCount(left);
      }
      await ada.tap("Write to them again");
      await ada.reads(["Berth 4", "The plan"]);
      await ada.page.reload();
      await ada.sees("Your messages disappear after 1 hour");
      await ada.sees("rota.bin");
      await expect(box(ada)).toHaveValue("Door code 9911");
      await ada.tap("Send");
      await ada.reads(["Berth 4", "The plan", "Door code 9911"]);
      const got = (await eve(["read", "@ada", "--all"])).filter((it) => it.kind === "message");
      expect(got.map((it) => [it.text, it.file?.name, it.lifetime_s, it.reply_to])).toEqual([
        ["Berth 4", undefined, 3600, null],
        ["The plan", "plan.bin", 3600, null],
        ["Door code 9911", "rota.bin", 3600, null],
      ]);
      await ada.visit();
      await expect(ada.page.getByText("Draft:")).toHaveCount(0);
      await expect(
        ada.page.getByRole("link", { name: /eve.*Direct/ }).getByLabel("Muted"),
      ).toBeVisible();
    },
  );

  // Bugs XD3 and XD14.
  slowed(
    `a phone keeps unread what its sibling never had, on ${link}`,
    async ({ harbor, thin }) => {
      const { ada, eve } = await begin(harbor, await thin());
      await ada.visit("You and your devices");
      await eve(["send", GROUP, "--disappear=1h", "Gate code"]);
      await ada.tap("Link a device");
      await ada.tap("Copy the link instead");
      await ada.sees("Copied");
      const url = await ada.page.evaluate(() => navigator.clipboard.readText());
      const tablet = await (await thin()).join(await ada.readPasscode(url));
      await tablet.visit(GROUP);
      await eve(["send", GROUP, "Morning"]);
      await tablet.reads(["Morning"]);
      // The mute travels with the read mark, or behind it.
      await tablet.manage(GROUP);
      await mute(tablet).click();
      await ada.visit();
      await expect(ada.page.getByLabel("Muted")).toBeVisible();
      await expect(badge(ada)).toHaveText("2 unread");

      await ada.visit(GROUP);
      await ada.reads(["Gate code", "Morning"]);
      await expect(ada.page.locator(".badge")).toHaveCount(0);
      await ada.visit();
      await eve(["send", GROUP, "Later"]);
      await expect(badge(ada)).toHaveText("1 unread");
      await tablet.visit(GROUP);
      await tablet.reads(["Morning", "Later"]);
      await expect(ada.page.locator(".badge")).toHaveCount(0);
    },
  );

  // Bugs WW7, XT4, XT6 and XT8.
  slowed(
    `direct conversations keep their drafts, and are told of truly, on ${link}`,
    async ({ harbor, thin }) => {
      const { ada, eve } = await begin(harbor, await thin());
      const [cleo, dan, sam] = await Promise.all(
        ["cleo", "dan", "sam"].map((it) => harbor.member(it)),
      );
      const line = (name: string) => ada.page.getByRole("navigation").getByRole("link", { name });
      const write = async (person: string, choice = person) => {
        await ada.visit("Write to someone");
        await ada.page.getByRole("searchbox", { name: "Find people" }).fill(person);
        await ada.tap(choice);
        await expect(ada.page.locator("main h1")).toHaveText(choice);
      };
      await eve(["add", GROUP, "cleo", "dan"]);
      await ada.sees("cleo and dan joined");

      await slowed.step("a draft is listed before anything has been sent", async () => {
        await write("@cle", "cleo");
        await box(ada).fill("About the rota");
        await ada.visit();
        await expect(line("cleo Direct")).toContainText("Draft: About the rota");
      });

      await slowed.step(
        "drafts outlast a power cut, which gives conversations other ids",
        async () => {
          await ada.offline(async () => {
            await harbor.cutPower();
            await dan(["block", "ada"]);
            await write("eve");
            await ada.say("On my way");
            await ada.sees("Waiting for a connection");
            await ada.page.getByLabel("Attach photos or files").setInputFiles(file("rota.bin"));
            await ada.sees("rota.bin");
            await box(ada).fill("A long account");
            await write("dan");
            await ada.say("Are you there?");
            await ada.visit();
          });
          await expect.poll(() => eve(["groups"])).toHaveLength(2);
          await expect(line("eve Direct")).not.toContainText("unsent");
          await ada.page.reload();
          await ada.visit("eve Direct");
          await ada.reads(["On my way"]);
          await expect(box(ada)).toHaveValue("A long account");
          await ada.sees("rota.bin");
          await write("cleo");
          await expect(box(ada)).toHaveValue("About the rota");
          await ada.tap("Send");
          await ada.reads(["About the rota"]);
          expect(await cleo(["search", "@ada", "rota"])).toHaveLength(1);
        },
      );

      await slowed.step("a refused start fails once", async () => {
        await ada.visit();
        await expect(line("dan Ended")).toContainText(/Not sent: .*blocked/);
        await ada.visit("dan Ended");
        await ada.reads(["Are you there?"]);
        await expect(ada.page.locator(".remark.alarm")).toHaveCount(0);
      });

      await slowed.step("endings are of conversations", async () => {
        await ada.offline(async () => {
          await sam(["send", "@ada", "Free prizes"]);
          await sam(["leave", "@ada"]);
          await ada.manage("cleo Direct");
          for (const name of ["End conversation", "End it"]) await ada.tap(name);
          await ada.sees("You are ending this conversation");
        });
        await ada.visit("sam Ended");
        await ada.sees("This request has ended.");
        await expect(button(ada, "Accept")).toHaveCount(0);
      });

      await slowed.step(
        "a reply to what has gone, and a file that is too large, are put plainly",
        async () => {
          await ada.visit(GROUP);
          const [{ record }] = await eve(["send", GROUP, "--disappear=5s", "Gate code"]);
          await eve(["send", GROUP, `--reply-to=${record}`, "Note it"]);
          await ada.sees("An earlier message that has disappeared");
          writeFileSync(`${harbor.dir}/big.bin`, Buffer.alloc(26 << 20));
          await ada.page
            .getByLabel("Attach photos or files")
            .setInputFiles(`${harbor.dir}/big.bin`);
          await ada.glimpses("“big.bin” is larger");
        },
      );

      await slowed.step("one that waits for its other person is no group", async () => {
        const invitation = await harbor.invite("gus");
        await eve(["send", "@gus", "Welcome", "--timeout=5s"]).catch((it) =>
          expect(it.code).toBe(4),
        );
        const gus = await (await thin()).join(invitation);
        await gus.sees("Waiting to join 1 conversation");
        await gus.sees("A conversation from eve");
      });
    },
  );
}
