// Settings and unsent words follow a conversation into its next group, and a person's phones share
// only what one of them has shown. Each is tried on a slow link too.

import { expect } from "@playwright/test";
import { begin, box, button, GROUP } from "./pair";
import { type Phone, test } from "./phone";
import { Uplink } from "./uplink";

const mute = (who: Phone) => who.page.getByRole("switch", { name: /Mute/ });
const badge = (who: Phone) => who.page.locator(".badge").last();
const file = (name: string) => ({
  name,
  mimeType: "application/octet-stream",
  buffer: Buffer.alloc(20_000, name),
});

for (const [link, bytesPerS] of [
  ["a fast link", Infinity],
  ["64 kbit/s", 8000],
] as const) {
  const slowed = test.extend<{ thin: () => Promise<Phone> }>({
    thin: ({ phone }, use) =>
      use(async () => {
        const uplink = Object.assign(await new Uplink().start(), { bytesPerS });
        const permissions = ["clipboard-read", "clipboard-write"];
        const it = await phone({ proxy: uplink.proxy, permissions });
        uplink.follow(it.page.context());
        it.page.context().on("close", () => uplink.stop());
        return it;
      }),
  });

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
}
