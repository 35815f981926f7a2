// A history that is stored in segments, when saves fail and when messages come late.

import { expect } from "@playwright/test";
import { opened } from "./burglar";
import { deviceWorker, Phone, test } from "./phone";

const GROUP = "Night shift";

const kept = async ({ page }: Phone) => (await opened(page)).map((it) => it.value).join();

test("deletions in more segments than one save reads outlast failed saves and a second tab", async ({
  harbor,
  phone,
}) => {
  const eve = await harbor.member("eve");
  const ada = await (await phone()).join(await harbor.invite("ada"));
  await eve(["create", GROUP, "ada"]);
  await ada.visit(GROUP);
  await ada.tap("Accept");
  await expect(ada.page.getByRole("region", { name: "Request" })).toHaveCount(0);
  await ada.visit();
  const numbers = Array.from({ length: 40 }, (_, n) => n);
  const cargo = (n: number) => `Cargo ${n}. ${"word ".repeat(14_000)}`;
  const lines = numbers.flatMap((n) => [`Secret ${n}.`, cargo(n), cargo(n)]);
  const sent = await eve(["send", GROUP], [...lines, "The end"].join("\n"));
  await ada.sees("eve: The end");
  await ada.page.context().setOffline(true);
  await ada.page.evaluate(() => navigator.serviceWorker.ready.then(() => {}));
  await ada.page.reload();
  await ada.sees("eve: The end");
  for (const n of numbers) await eve(["delete", GROUP, String(sent[3 * n].record)]);
  await eve(["send", GROUP, "Done, @ada"]);

  // The first save that changes old segments goes through, and the second is cut short.
  await deviceWorker(ada.page).evaluate(failSecondSaveOfSegments);
  await ada.page.context().setOffline(false);
  await ada.sees("Hawser had to stop");
  const left = (await kept(ada)).match(/Secret \d+\./g)!.length;
  expect([left > 0, left < 40]).toEqual([true, true]);

  const other = new Phone(await ada.page.context().newPage());
  await other.page.goto(ada.page.url());
  await other.sees("eve: Done, @ada");
  await expect(other.page).toHaveTitle("(82) Hawser");
  expect((await kept(other)).match(/(Secret|Cargo) \d+\./g)!.sort()).toEqual(
    [...numbers, ...numbers].map((n) => `Cargo ${n}.`).sort(),
  );
});

/** Runs in the worker. */
function failSecondSaveOfSegments() {
  const [saves, { put }] = [new Set<IDBTransaction>(), IDBObjectStore.prototype];
  IDBObjectStore.prototype.put = function (value, name) {
    if (String(name).startsWith("segment/")) saves.add(this.transaction);
    if (saves.size > 1) throw new DOMException("", "UnknownError");
    return put.call(this, value, name);
  };
}

test("messages that a poisoned Welcome delayed are shown as they now read", async ({
  harbor,
  phone,
}) => {
  const chidi = await harbor.member("chidi");
  const ada = await (await phone()).join(await harbor.invite("ada"));
  const bram = await (await phone()).join(await harbor.invite("bram"));
  await bram.page.evaluate(() => navigator.serviceWorker.ready.then(() => {}));
  await bram.page.context().setOffline(true);
  await bram.sees("Offline");
  await chidi(["create", GROUP, "ada"]);
  await ada.visit(GROUP);
  await ada.tap("Accept");
  await ada.page.workers()[0].evaluate(spoilWelcomes);
  await ada.manage(GROUP, "Members", "Add people");
  await ada.page.getByRole("checkbox", { name: "bram" }).check();
  await ada.tap("Add 1 person");
  await ada.sees("bram joined");
  await ada.say("The gate code is 7291");
  await ada.say("Berth 4, @bram");
  await ada.reads(["The gate code is 7291", "Berth 4, @bram"]);
  await ada.act("7291", "Delete for everyone", "Yes, delete it");
  await ada.act("Berth 4", "Edit");
  await ada.say("Berth 5, @bram");
  await ada.act("Berth 5", "👍");
  await ada.sees("👍 1");
  await ada.hasSentAll();
  await ada.page.context().setOffline(true);
  await ada.sees("Offline");

  await bram.page.context().setOffline(false);
  // The name was in the Welcome too.
  await bram.follow(bram.page.locator('a[href^="#/group/"]'));
  await bram.sees("Messages are delayed until a member that has their keys is online");
  await bram.sees("5 messages will be shown");
  await bram.page.reload();
  await bram.sees("5 messages will be shown");
  await ada.page.context().setOffline(false);
  await bram.sees("👍 1");
  await bram.page.reload();
  await bram.reads(["Berth 5, @bram"]);
  await bram.sees("This message was deleted");
  await expect(bram.page.getByText("will be shown")).toHaveCount(0);
  expect(await kept(bram)).not.toMatch(/code is 7291|Berth 4/);
});

/** Runs in the worker. It flips the last bit of each Welcome, which no signature covers. */
function spoilWelcomes() {
  const [COMMIT, WELCOME, send] = [10, 5, WebSocket.prototype.send];
  /** The fields of this number in a protobuf message that has only varints and bytes. */
  function fields(bytes: Uint8Array, wanted: number) {
    let at = 0;
    const varint = (): number =>
      bytes[at++] > 127 ? bytes[at - 1] - 128 + 128 * varint() : bytes[at - 1];
    const found = [];
    while (at < bytes.length) {
      const [tag, value] = [varint(), varint()];
      if (tag % 8 === 0) continue;
      if (tag >> 3 === wanted) found.push(bytes.subarray(at, at + value));
      at += value;
    }
    return found;
  }
  WebSocket.prototype.send = function (frame: Uint8Array<ArrayBuffer>) {
    const commits = fields(frame, 1).flatMap((request) => fields(request, COMMIT));
    for (const it of commits.flatMap((commit) => fields(commit, WELCOME))) it[it.length - 1] ^= 1;
    send.call(this, frame);
  };
}

test("a storage limit deletes the oldest messages, and says so in their place", async ({
  harbor,
  phone,
}) => {
  const eve = await harbor.member("eve");
  const ada = await (await phone()).join(await harbor.invite("ada"));
  await eve(["create", GROUP, "ada"]);
  await ada.visit(GROUP);
  await ada.tap("Accept");
  await expect(ada.page.getByRole("region", { name: "Request" })).toHaveCount(0);
  await ada.visit("You and your devices");
  await ada.page.getByLabel("Storage limit").selectOption("100 MB");
  await expect(ada.page.getByLabel("Storage limit")).toHaveValue("100000000");
  await ada.visit();
  const lines = Array.from({ length: 100 }, (_, n) => `Cargo ${n}. ${"word ".repeat(14_000)}`);
  await ada.offline(() => eve(["send", GROUP], ["A rare word", ...lines, "Rare again"].join("\n")));
  await ada.sees("eve: Rare again");
  await ada.page.reload();
  await ada.page.getByRole("searchbox").fill("rare");
  await expect(ada.page.locator(".hit")).toHaveCount(2);

  // The page offers no limit this small.
  const data = { order: "call", ticket: "", name: "limit", args: { bytes: 1e6 } };
  const worker = deviceWorker(ada.page);
  await worker.evaluate((data) => dispatchEvent(new MessageEvent("message", { data })), data);
  await expect.poll(() => kept(ada).then((it) => it.includes("Cargo 80."))).toBe(false);
  expect(await kept(ada)).toContain("Cargo 99.");
  await ada.page.reload();
  await ada.visit(GROUP);
  await expect(ada.page.getByText("this device's storage limit")).toHaveCount(1);
});
