// Bug WF3: a page that dies just after Send, while its worker is too busy to hear of that.

import { writeFileSync } from "node:fs";
import { expect } from "@playwright/test";
import { opened } from "./burglar";
import { LINKS } from "./links";
import { begin, box } from "./pair";
import { deviceWorker, Phone, test } from "./phone";

/** From now on the worker hears of no words. */
const stall = (who: Phone) =>
  deviceWorker(who.page).evaluate(() => {
    const hear = onmessage as (event: MessageEvent) => void;
    const wordy = ["draft", "send", "sendFiles", "edit", "correct"];
    onmessage = (event) => wordy.includes(event.data.name) || hear(event);
  });

/** Closes the page without asking it, and opens another. */
async function dieAndReturn({ page }: Phone) {
  const [url, next] = [page.url(), await page.context().newPage()];
  await page.close();
  await next.goto(url);
  return new Phone(next);
}

test("messages that the worker never heard of come back whole, and only once", async ({
  harbor,
  phone,
}) => {
  let { ada, said } = await begin(harbor, await phone());
  await box(ada).fill("Stop the");
  await expect
    .poll(async () => (await opened(ada.page)).map((it) => it.value))
    .toContain("Stop the");
  await stall(ada);
  for (const text of ["Stop the crane", "Now"]) await ada.say(text);
  const log = await ada.page.evaluate(() => ({ ...localStorage }));
  ada = await dieAndReturn(ada);
  await expect(box(ada)).toHaveValue("Stop the crane\nNow");
  await ada.tap("Send");
  await ada.reads(["Stop the crane\nNow"]);

  // What the disk keeps of the log can no longer be opened.
  await ada.page.evaluate((log) => void Object.assign(localStorage, log), log);
  ada = await dieAndReturn(ada);
  await expect(box(ada)).toHaveValue("");
  expect((await said()).map((it) => it.text)).toEqual(["Stop the crane\nNow"]);
});

// Bug KA11.
test("a message that the worker never heard of outlasts the whole browser", async ({
  harbor,
  installed,
}) => {
  let { ada } = await begin(harbor, await installed());
  const session = await ada.page.context().browser()!.newBrowserCDPSession();
  const { processInfo } = await session.send("SystemInfo.getProcessInfo");
  const url = ada.page.url();
  await stall(ada);
  await ada.say("Stop the crane");
  // This waits behind whatever the page has begun to write.
  await ada.page.evaluate(async () => {
    for (const { name } of await indexedDB.databases()) {
      const opening = indexedDB.open(name!);
      await new Promise((done) => (opening.onsuccess = done));
      const tx = opening.result.transaction([...opening.result.objectStoreNames]);
      await new Promise((done) => (tx.oncomplete = done));
    }
  });
  const closing = ada.page.context().waitForEvent("close");
  for (const signal of ["SIGSTOP", "SIGKILL"]) {
    for (const { id } of processInfo.filter((it) => it.type !== "renderer"))
      process.kill(id, signal);
  }
  await closing;
  ada = await installed();
  await ada.page.goto(url);
  await expect(box(ada)).toHaveValue("Stop the crane");
});

for (const [link, slowed] of LINKS) {
  // Bug XB10.
  slowed(
    `words that one tab has passed to another are offered once, on ${link}`,
    async ({ harbor, thin }) => {
      const { ada, said } = await begin(harbor, await thin());
      const other = new Phone(await ada.page.context().newPage());
      await other.page.goto(ada.page.url());
      await stall(ada);
      await ada.say("Stop the crane");
      await other.tap("Use it here");
      await expect(box(other)).toHaveValue("Stop the crane");
      await other.tap("Send");
      await other.reads(["Stop the crane"]);
      await ada.tap("Use it here");
      await ada.reads(["Stop the crane"]);
      await expect(box(ada)).toHaveValue("");

      // This one is saved, and its page never hears.
      await deviceWorker(ada.page).evaluate(() => {
        const { postMessage } = self;
        self.postMessage = (news: any[]) => news[0].news === "standing" && postMessage(news);
      });
      await ada.say("Berth 4");
      await expect.poll(said).toHaveLength(2);
      // This one reaches neither the worker nor the log, so only its page has it.
      await stall(ada);
      await ada.page.evaluate(() => {
        Storage.prototype.setItem = IDBObjectStore.prototype.put = () => {
          throw new DOMException("", "QuotaExceededError");
        };
      });
      await ada.say("Berth 5");
      await other.tap("Use it here");
      await other.reads(["Stop the crane", "Berth 4"]);
      await expect(box(other)).toHaveValue("");
      await ada.tap("Use it here");
      await expect(box(ada)).toHaveValue("Berth 5");
    },
  );
}

test("a message that was saved does not come back, though its page never heard", async ({
  harbor,
  phone,
}) => {
  let { ada, said } = await begin(harbor, await phone());
  await deviceWorker(ada.page).evaluate(() => void (globalThis.postMessage = () => {}));
  await ada.say("Berth 4");
  await expect.poll(async () => (await said()).length).toBe(1);
  expect(await ada.page.evaluate(() => localStorage.length)).toBeGreaterThan(0);
  ada = await dieAndReturn(ada);
  await ada.reads(["Berth 4"]);
  await expect(box(ada)).toHaveValue("");
});

test("an edit, a correction and a caption outlast their page", async ({ harbor, phone }) => {
  let { ada } = await begin(harbor, await phone());
  await ada.say("Berth 4");
  await ada.act("Berth 4", "Edit");
  await stall(ada);
  await ada.say("Berth 7");
  ada = await dieAndReturn(ada);
  await ada.reads(["Berth 7"]);
  await expect(box(ada)).toHaveValue("");
  await ada.hasSentAll();

  await ada.offline(async () => {
    await ada.say("At six");
    await ada.tap("Correct");
    await expect(ada.page.getByLabel("Correction")).toBeVisible();
    await stall(ada);
    await ada.page.getByLabel("Correction").fill("At seven");
    await ada.tap("Send it");
    ada = await dieAndReturn(ada);
  });
  await ada.reads(["Berth 7", "At seven"]);

  writeFileSync(`${harbor.dir}/plan.txt`, "Bay four");
  await ada.page.locator("input[type=file]").setInputFiles(`${harbor.dir}/plan.txt`);
  await expect(ada.page.getByRole("button", { name: "Send", exact: true })).toBeEnabled();
  await stall(ada);
  await ada.say("The plan");
  ada = await dieAndReturn(ada);
  await expect(box(ada)).toHaveValue("The plan");
  await expect(ada.page.locator(".composer")).toContainText("plan.txt");
});
