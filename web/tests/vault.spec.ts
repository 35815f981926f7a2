import { cpSync, renameSync, rmSync } from "node:fs";
import { expect } from "@playwright/test";
import { opened, rummage } from "./burglar";
import { test } from "./phone";

const GROUP = "Quayside conspiracy";

test("a profile holds no words in the clear, nor the seed of a key that was used", async ({
  harbor,
  installed,
}) => {
  const chidi = await harbor.member("chidi");
  const ada = await (await installed()).join(await harbor.invite("ada"));
  await chidi(["create", GROUP, "ada"]);
  await chidi(["send", GROUP, "The gate code is 7291"]);
  await ada.visit(GROUP);
  await ada.reads(["The gate code is 7291"]);
  const before = await opened(ada.page);
  await chidi(["rotate", GROUP]);
  await chidi(["send", GROUP, "Now it is 5518"]);
  await ada.reads(["The gate code is 7291", "Now it is 5518"]);
  // A save that is cut short leaves its old seeds until the next start, so the app is held between two.
  const saves = await ada.page.workers()[0].evaluateHandle(() => {
    const saves = { areHeld: false };
    SubtleCrypto.prototype.encrypt = () => ((saves.areHeld = true), new Promise(() => {}));
    return saves;
  });
  await chidi(["send", GROUP, "One more"]);
  await expect.poll(() => saves.evaluate((it) => it.areHeld)).toBe(true);
  await ada.page.goto(`${ada.page.url().split("#")[0]}icon.svg`);
  const after = await opened(ada.page);
  await ada.page.context().close();

  const holds = rummage(`${harbor.dir}/profile`);
  const found = ({ seed }: { seed: string }) => holds(Buffer.from(seed, "hex"));
  const replaced = before.filter(({ seed }) => !after.some((it) => it.seed === seed));
  expect(replaced.filter(({ name }) => name.startsWith("pairs/")).length).toBeGreaterThan(1);
  expect(replaced.filter(found)).toEqual([]);
  expect(after.every(found)).toBe(true);
  for (const words of ["gate code", "Now it is", GROUP]) {
    expect(after.some(({ value }) => value.includes(words))).toBe(true);
    expect([holds(Buffer.from(words)), holds(Buffer.from(words, "utf16le"))]).toEqual([
      false,
      false,
    ]);
  }

  const again = await installed();
  await again.page.goto(`http://127.0.0.1:${harbor.port}/`);
  await again.visit("You and your devices");
  await again.tap("Erase this device");
  await again.tap("Erase");
  await again.sees("Welcome to Hawser");
  await again.page.context().close();
  const left = rummage(`${harbor.dir}/profile`);
  expect(after.filter(({ seed }) => left(Buffer.from(seed, "hex")))).toEqual([]);
});

test("a device that cannot be opened is kept until its owner erases it", async ({
  harbor,
  phone,
}) => {
  const [ada, app] = [await phone(), `http://127.0.0.1:${harbor.port}/`];
  await ada.page.goto(`${app}icon.svg`);
  await ada.page.evaluate(
    () =>
      new Promise((done) => {
        const old = indexedDB.open("hawser", 1);
        old.onupgradeneeded = () =>
          ["pairs", "meta"].map((it) => old.result.createObjectStore(it).put("value", "key"));
        old.onsuccess = () => done(old.result.close());
      }),
  );
  await ada.page.goto(app);
  await ada.tap("Start again");
  await ada.sees("An earlier version saved this device");
  await ada.tap("Erase this device");
  await ada.tap("Erase");
  await ada.sees("Welcome to Hawser");
  await ada.join(await harbor.invite("ada"));
});

test("a tab that wakes to find its tenure over says nothing", async ({ harbor, phone }) => {
  const chidi = await harbor.member("chidi");
  const ada = await (await phone()).join(await harbor.invite("ada"));
  await chidi(["create", GROUP, "ada"]);
  await ada.visit(GROUP);
  await ada.page.getByRole("textbox", { name: "Message" }).fill("Too late");
  // As another tab would, but without the lock's warning, which a frozen tab may not hear in time.
  await ada.page.evaluate(() => {
    const opening = indexedDB.open("hawser");
    opening.onsuccess = () => {
      const tx = opening.result.transaction("meta", "readwrite");
      tx.objectStore("meta").put("another tab's", "tenure");
      tx.oncomplete = () => document.querySelector<HTMLElement>("[aria-label=Send]")?.click();
    };
  });
  await ada.tap("Use it here");
  await ada.say("In time");
  await ada.reads(["In time"]);
  expect(await chidi(["search", GROUP])).toMatchObject([{ text: "In time" }]);
});

test("a profile that is put back from a backup shows a gap, and talks on", async ({
  harbor,
  installed,
}) => {
  const [profile, backup] = [`${harbor.dir}/profile`, `${harbor.dir}/backup`];
  const chidi = await harbor.member("chidi");
  let ada = await (await installed()).join(await harbor.invite("ada"));
  await chidi(["create", GROUP, "ada"]);
  await ada.visit(GROUP);
  const address = ada.page.url();
  const reopen = async (meanwhile: () => void) => {
    await ada.page.context().close();
    meanwhile();
    ada = await installed();
    await ada.page.goto(address);
  };
  await reopen(() => cpSync(profile, backup, { recursive: true }));
  await ada.say("From the original");
  await ada.reads(["From the original"]);
  await reopen(() => (rmSync(profile, { recursive: true }), renameSync(backup, profile)));
  await ada.say("From the copy");
  await ada.sees("Messages are missing here");
  await ada.reads(["From the copy"]);
  expect(await chidi(["search", GROUP])).toMatchObject([
    { text: "From the original" },
    { text: "From the copy" },
  ]);
});
