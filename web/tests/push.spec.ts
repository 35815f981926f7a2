// A real Firefox is woken by real relays, through a push service that cannot read what it carries.

import { test as base, expect } from "@playwright/test";
import { Firefox } from "./firefox";
import { Harbor, passcodes } from "./harbor";
import { PushService } from "./push-service";

const GROUP = "Night shift";

const test = base.extend<{ service: PushService; harbor: Harbor; ada: Firefox }>({
  service: async ({}, use) => {
    const service = await new PushService().start();
    await use(service);
    service.stop();
  },
  harbor: async ({}, use) => {
    const harbor = await Harbor.start({
      web: 'plain = true\n[push]\nallow_networks = ["127.0.0.1/32"]',
    });
    await use(harbor);
    await harbor.stop();
  },
  ada: async ({ harbor, service }, use) => {
    const firefox = new Firefox(`${harbor.dir}/firefox`, service.port);
    await use(firefox);
    await firefox.quit();
  },
});

test("a push is shown with the app closed, and a tap opens its message", async ({
  harbor,
  service,
  ada,
}) => {
  const [chidi, link] = await Promise.all([
    harbor.member("chidi"),
    harbor.invite("ada"),
    ada.attach(),
  ]);
  const boxes = Array.from({ length: 30 }, (_, n) => `Box ${n}`);
  const opensAt = async (notification: string, start: string) => {
    await expect.poll(ada.notifications).toEqual([`Hawser: ${notification}`]);
    await ada.tapNotification();
    await ada.turnToNewTab();
    await ada.find(`//*[@class="marked"]//*[@class="words" and starts-with(., "${start}")]`);
    await expect.poll(ada.notifications).toEqual([]);
  };
  const isSubscribed = () => ada.sees("Even when Hawser is closed");

  await test.step("the app asks once there is a group, and subscribes", async () => {
    await ada.open(link);
    await ada.type(passcodes.get(link)!);
    await ada.tap("Join as ");
    await ada.sees("No groups yet");
    await chidi(["create", GROUP, "ada"]);
    for (const name of [GROUP, "Accept", "Notify me"]) await ada.tap(name);
    await ada.allowNotifications();
    await ada.tap("You and your devices");
    await isSubscribed();
  });

  await test.step("a message wakes the closed app", async () => {
    await ada.closeTab();
    await chidi(["send", GROUP], ["Shift at 6", ...boxes].join("\n"));
    await opensAt("You have a new message", "Shift at 6");
    expect(service.answers).toEqual([201]);
  });

  await test.step("a subscription that the service has lost is replaced", async () => {
    service.channels.clear();
    await ada.closeTab();
    await chidi(["create", "Canteen", "ada"]);
    await chidi(["send", "Canteen", "Soup, @ada"]);
    await expect.poll(() => service.answers).toContain(410);
    await ada.open(`${link.split("#")[0]}#/devices`);
    await expect.poll(() => service.channels.size).toBe(1);
    await isSubscribed();
  });

  await test.step("the open app tells of what was missed, until its chat is opened", async () => {
    await expect.poll(ada.notifications).toEqual(["Hawser: You were mentioned"]);
    await ada.tap("Canteen");
    await expect.poll(ada.notifications).toEqual([]);
  });

  await ada.tap(GROUP);
  await ada.find(`//main//h1[.="${GROUP}"]`);
  for (const name of ["Group details", "Mute"]) await ada.tap(name);

  await test.step("turning notifications off ends the subscription", async () => {
    for (const name of ["You and your devices", "Notifications"]) await ada.tap(name);
    await expect.poll(() => service.channels.size).toBe(0);
    await ada.tap("Notifications");
    await expect.poll(() => service.channels.size).toBe(1);
    await isSubscribed();
  });

  await test.step("in a muted group only a mention wakes it", async () => {
    await ada.closeTab();
    service.answers.length = 0;
    await chidi(["send", GROUP], boxes.join("\n"));
    await chidi(["send", GROUP], ["Berth 4, @ada", ...boxes].join("\n"));
    await opensAt("You were mentioned", "Berth 4");
    expect(service.answers).toEqual([201]);
  });

  await test.step("a tap brings back an app that is only hidden", async () => {
    await ada.turnTo(0);
    await chidi(["send", "Canteen", "Pie, @ada"]);
    await expect.poll(ada.notifications).toEqual(["Hawser: You were mentioned"]);
    await ada.tapNotification();
    await ada.turnTo(1);
    await ada.find('//main[.//h1="Canteen"]//*[@class="marked"]');
    expect(await ada.tabs()).toHaveLength(2);
  });

  // Bug XB4.
  await test.step("the closed app is woken after the relays have been restored", async () => {
    await ada.closeTab();
    await harbor.restore();
    await chidi(["restart", "Canteen"]);
    await chidi(["send", "Canteen", "Tea, @ada"]);
    await expect.poll(ada.notifications).toContain("Hawser: You were mentioned");
  });
});
