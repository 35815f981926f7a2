// Not a test: it times the newest message and a reply behind a backlog. Run it with `make bench-web`.
//
// Chromium's own throttling leaves workers alone, and the device runs in one. So the processes that
// hold the page, the worker and the database are stopped for three quarters of the time.

import { spawn } from "node:child_process";
import { dirname } from "node:path";
import { createInterface } from "node:readline";
import { HAWSER } from "./harbor";
import { test } from "./phone";

const SLOW = `
const pids = process.argv.slice(1).map(Number);
const cell = new Int32Array(new SharedArrayBuffer(4));
const phase = (signal, ms) => (pids.forEach((it) => process.kill(it, signal)), Atomics.wait(cell, 0, 0, ms));
for (;;) phase("SIGSTOP", 6), phase("SIGCONT", 2);`;

test("50,000 messages behind, at a quarter of the speed", async ({ harbor, installed }) => {
  const crowd = spawn(`${dirname(HAWSER)}/examples/backlog`, [`${harbor.dir}/harbor`], {
    stdio: ["pipe", "pipe", "inherit"],
  });
  const answers = createInterface(crowd.stdout)[Symbol.asyncIterator]();
  const order = async (line: string) => {
    crowd.stdin.write(`${line}\n`);
    if ((await answers.next()).done) throw new Error("the senders have gone");
  };
  const group = (await answers.next()).value;
  const sam = await (await installed()).join(await harbor.invite("sam"));
  const { page } = sam;
  await order("add sam");
  await page.evaluate((it) => (location.hash = `#/group/${it}`), group);
  await sam.tap("Accept");
  await page.getByRole("region", { name: "Request" }).waitFor({ state: "detached" });

  const session = await page.context().browser()!.newBrowserCDPSession();
  let stop = () => {};
  await sam.offline(async () => {
    await order("talk 50000 100");
    await page.reload();
    await sam.sees(/You were added/);
    await page.getByRole("textbox", { name: "Message" }).fill("Here I am");
    const { processInfo } = await session.send("SystemInfo.getProcessInfo");
    const pids = processInfo.map((it) => it.id);
    const slowing = spawn(process.execPath, ["-e", SLOW, ...pids.map(String)]);
    slowing.on("exit", () => pids.forEach((it) => process.kill(it, "SIGCONT")));
    stop = () => void slowing.kill();
  });
  const began = Date.now();
  const shown = async (what: string, rows: string, text: string) => {
    await page.waitForFunction(
      ([rows, text]) =>
        [...document.querySelectorAll(rows)].some((it) => it.textContent!.includes(text)),
      [rows, text],
      { polling: 20, timeout: 300_000 },
    );
    console.log(`${what}: ${Date.now() - began} ms`);
  };
  try {
    await page.evaluate(() => document.querySelector<HTMLElement>('[aria-label="Send"]')!.click());
    await shown("the newest message", "[data-record]", "Box 50000 ");
    await shown("a reply, with its change of key", "[data-record]", "Here I am");
    await shown("the whole backlog", "[data-position]", "Here I am");
  } finally {
    stop();
    crowd.stdin.end();
  }
});
