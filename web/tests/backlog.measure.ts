// Not a test: it times reading a backlog, and everyday actions after it. Run it with `make bench-web`.
// MESSAGES and COMMITS set the backlog's size.

import { spawn } from "node:child_process";
import { dirname } from "node:path";
import { createInterface } from "node:readline";
import { HAWSER } from "./harbor";
import { test } from "./phone";

const MESSAGES = Number(process.env.MESSAGES ?? 100_000);
const COMMITS = Number(process.env.COMMITS ?? Math.floor(MESSAGES / 500));

test("a long backlog", async ({ harbor, installed }) => {
  test.setTimeout(0);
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
  const go = (place: string) => page.evaluate((it) => void (location.hash = `#/${it}`), place);
  const time = async (what: string, act: () => Promise<unknown>, text: string) => {
    const began = Date.now();
    await act();
    await page.waitForFunction((it) => document.documentElement.textContent!.includes(it), text, {
      polling: 10,
      timeout: 0,
    });
    console.log(`${what}: ${Date.now() - began} ms`);
  };
  await order("add sam");
  await go(`group/${group}`);
  await sam.tap("Accept");
  await page.getByRole("region", { name: "Request" }).waitFor({ state: "detached" });
  await go("");

  await sam.offline(() => order(`talk ${MESSAGES} ${COMMITS}`));
  const newest = `Box ${MESSAGES} `;
  await time(`reading ${MESSAGES} messages and ${COMMITS} commits`, async () => {}, newest);
  crowd.stdin.end();
  for (let round = 0; round < 3; round++) {
    await go("");
    await time("opening the app", () => page.reload(), newest);
    await time("opening the group", () => go(`group/${group}`), "You were added");
  }
  await go("");
  const search = (words: string) => () => page.getByRole("searchbox").fill(words);
  await time("searching for a common word", search("crane"), "Show more");
  await time("searching in vain", search("zeppelin"), "Nothing found");
  await time("a rare word's first hit", search(newest), newest);
});
