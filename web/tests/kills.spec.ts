// A tab that dies at each step of its saves in turn, while it sends, receives and changes keys.

import { expect } from "@playwright/test";
import { opened } from "./burglar";
import { deviceWorker, Phone, test } from "./phone";

const GROUP = "Night shift";

/**
 * Runs in the worker. A save has two steps: its transaction, and then destroying the old seeds. From
 * this step after a message is given to it, nothing reaches the disk, but the network is left alone.
 */
function dieAt(last: number) {
  const life = { steps: 0, isSending: false };
  addEventListener("message", ({ data }) => (life.isSending ||= data.name === "send"));
  const isDead = () => life.isSending && ++life.steps >= last;
  const { transaction } = IDBDatabase.prototype;
  IDBDatabase.prototype.transaction = function (stores, mode, options) {
    if (mode === "readwrite" && isDead()) throw new DOMException("", "UnknownError");
    return transaction.call(this, stores, mode, options);
  };
  const files = FileSystemFileHandle.prototype as any;
  const { createSyncAccessHandle } = files;
  files.createSyncAccessHandle = function () {
    return isDead() ? new Promise(() => {}) : createSyncAccessHandle.call(this);
  };
  // The worker would close itself, and could not be asked any more.
  Object.assign(globalThis, { close: () => {} });
  return life;
}

for (const successor of ["a reload", "another tab"]) {
  test(`no words are lost or sent twice if a save is cut short, and ${successor} goes on`, async ({
    harbor,
    phone,
  }) => {
    const chidi = await harbor.member("chidi");
    let ada = await (await phone()).join(await harbor.invite("ada"));
    await chidi(["create", GROUP, "ada"]);
    await ada.visit(GROUP);
    await ada.tap("Accept");
    const box = () => ada.page.getByRole("textbox", { name: "Message" });
    const drafts = async () =>
      (await opened(ada.page)).filter(({ name }) => name.startsWith("draft/")).length;
    const said: string[] = [];
    for (let step = 1; step <= 16; step++) {
      const text = `Words ${step}.`;
      await box().fill(text);
      await expect.poll(drafts).toBe(1);
      const life = await deviceWorker(ada.page).evaluateHandle(dieAt, step);
      await ada.tap("Send");
      while ((await life.evaluate((it) => it.steps)) < step) {
        said.push(`News ${said.length}.`);
        await chidi(["send", GROUP, said.at(-1)!]);
        await chidi(["rotate", GROUP]);
      }
      if (successor === "a reload") await ada.page.reload();
      else {
        const first = ada.page;
        ada = new Phone(await first.context().newPage());
        await ada.page.goto(first.url());
        const button = ada.page.getByRole("button", { name: "Use it here" });
        // A worker that has failed has let go of the device.
        await button.or(box()).waitFor();
        await button.evaluateAll((all) => all.forEach((it) => (it as HTMLElement).click()));
        await box().waitFor();
        await first.close();
      }
      const isKept = (await box().inputValue()) === text;
      said.push(`After ${step}.`);
      await ada.say(said.at(-1)!);
      await expect(ada.saved().filter({ hasText: said.at(-1) })).toHaveCount(1);
      await expect.poll(drafts).toBe(0);
      const isSent = (await ada.saved().filter({ hasText: text }).count()) > 0;
      expect(isKept || isSent, text).toBe(true);
      if (isSent) said.push(text);
    }
    const logged = (await chidi(["search", GROUP, "-n1000"])).map(({ text }) => text);
    expect(logged.toSorted()).toEqual(said.toSorted());
    const kept = (await opened(ada.page)).filter(({ name }) => name.startsWith("segment/"));
    expect(kept.flatMap(({ value }) => value.match(/(Words|News|After) \d+\./g))).toEqual(logged);
    await expect(ada.page.locator(".alarm")).toHaveCount(0);
    const kinds = (await chidi(["read", GROUP, "--all"])).map(({ kind }) => kind);
    expect(kinds.filter((it) => /alarm|gap|undecryptable|delayed/.test(it))).toEqual([]);
  });
}
