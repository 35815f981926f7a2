import { expect } from "@playwright/test";
import { barriers } from "./axe";
import { passcodes } from "./harbor";
import { test } from "./phone";

const GROUP = "Night shift";

for (const [size, viewport] of [
  ["phone", { width: 320, height: 640 }],
  ["desktop", { width: 1280, height: 800 }],
] as const) {
  test(`every screen passes axe and fits a ${size}, light and dark`, async ({ harbor, phone }) => {
    const chidi = await harbor.member("chidi");
    // It is about noon there, so "Today" cannot end during the test. The sign of these zones is reversed.
    const hoursBehind = new Date().getUTCHours() - 12;
    const timezoneId = `Etc/GMT${hoursBehind < 0 ? "" : "+"}${hoursBehind}`;
    const ada = await phone({ viewport, timezoneId });
    const link = await harbor.invite("ada");
    const check = async (shown: string | RegExp) => {
      await ada.sees(shown);
      expect.soft(await barriers(ada), String(shown)).toEqual([]);
    };
    await ada.page.goto(link.split("#")[0]);
    await check("Welcome to Hawser");
    await ada.page.getByLabel("Invitation").fill(link);
    await check("You are invited");
    await ada.accept(link);
    await check("No groups yet");
    await chidi(["create", GROUP, "ada"]);
    const [{ record }] = await chidi(["send", GROUP, "Berth 4, @ada: https://harbor.example/4"]);
    await chidi(["policy", GROUP, "--promote=ada"]);
    await chidi(["react", GROUP, `${record}`, "👍"]);
    await check("1 unread");
    await ada.visit(GROUP);
    await ada.act("Berth 4", "Reply");
    await ada.say("Coming");
    await ada.act("Coming");
    await check("Delete for everyone");
    await ada.tap("Close");
    await check("Today");
    await ada.manage(GROUP);
    await check("Leave group");
    await ada.manage(GROUP, "Members");
    await ada.page.getByRole("checkbox", { name: "chidi" }).check();
    await check("Remove 1");
    await ada.visit(GROUP, "Safety");
    await check("Replace my key");
    await ada.visit("New group");
    await check("Announcements only");
    await ada.visit("You and your devices");
    await check("Erase this device");
    await ada.tap("Link a device");
    await check("Scan this");
    await ada.tap("Close");
    await chidi(["remove", GROUP, "ada"]);
    await ada.visit(GROUP);
    await check("You keep what you have");
  });
}

test("a keyboard alone joins, talks and answers, and a screen reader hears what arrives", async ({
  harbor,
  phone,
}) => {
  const chidi = await harbor.member("chidi");
  const ada = await phone();
  const { page } = ada;
  const focused = page.locator(":focus");
  /** Tabs to a control, which must show that it has the focus, and presses it. */
  const press = async (role: "button" | "link" | "textbox", name: string | RegExp, key = "Tab") => {
    const control = page.getByRole(role, { name }).last();
    await control.waitFor();
    for (let stops = 0; (await control.and(focused).count()) === 0; stops++) {
      expect(stops).toBeLessThan(8);
      await page.keyboard.press(key);
    }
    await expect(control).toHaveCSS("outline-style", "solid");
    if (role !== "textbox") await page.keyboard.press("Enter");
  };
  const link = await harbor.invite("ada");
  await page.goto(link);
  await press("textbox", "Passcode");
  await page.keyboard.type(passcodes.get(link)!);
  await press("button", "Join as ada");
  await expect(focused).toHaveText("Harborline");
  await chidi(["create", GROUP, "ada"]);
  await chidi(["send", GROUP], Array.from({ length: 30 }, (_, n) => `Box ${n}`).join("\n"));
  await ada.sees("30 unread");
  await press("link", GROUP);
  await expect(focused).toHaveAccessibleName("Message");
  await press("button", "Go to the latest", "Shift+Tab");
  await expect(page).toHaveTitle("Hawser");
  await press("textbox", "Message");
  await page.keyboard.type("Here\n");
  await expect(ada.saved().last()).toHaveText("Here");

  await test.step("the arrows reach a message, and a dialog gives the focus back", async () => {
    for (let stops = 0; (await focused.getAttribute("role")) !== "region"; stops++) {
      expect(stops).toBeLessThan(3);
      await page.keyboard.press("Shift+Tab");
    }
    for (const key of ["ArrowUp", "ArrowUp", "Enter"]) await page.keyboard.press(key);
    await expect(page.getByRole("dialog")).toContainText("Box 29");
    await press("button", "👍");
    await expect(focused).toHaveAccessibleDescription(/Box 29/);
    await page.keyboard.press("Enter");
    await press("button", "Reply");
    await expect(focused).toHaveAccessibleName("Message");
    await page.keyboard.type("Got it\n");
    await expect
      .poll(() => chidi(["search", GROUP, "-n3"]))
      .toMatchObject([{ reactions: { ada: "👍" } }, { text: "Here" }, { text: "Got it" }]);
  });

  await test.step("each screen takes the focus, and news is live even when muted", async () => {
    await press("link", GROUP, "Shift+Tab");
    await expect(focused).toHaveText("Group details");
    await page.getByRole("switch", { name: "Mute" }).press("Space");
    await press("link", "Back", "Shift+Tab");
    const heard: string[] = [];
    await page.exposeFunction("hear", (words: string) => heard.push(words));
    await page.locator(".timeline [aria-live]").evaluate((live) => {
      const tell = () => live.textContent && (globalThis as any).hear(live.textContent);
      new MutationObserver(tell).observe(live, { childList: true, subtree: true });
    });
    for (const count of [1, 2]) {
      await chidi(["send", GROUP, "Mind the swing"]);
      await expect.poll(() => heard).toEqual(Array(count).fill("chidi: Mind the swing"));
    }
    await page.context().setOffline(true);
    await expect(page.getByRole("status").filter({ hasText: "Offline" })).toBeVisible();
    await press("link", "Back", "Shift+Tab");
    await expect(focused).toHaveText("Harborline");
  });
});
