// Not a test: it prints the figures in docs/web.md. Run it with `make bench-web`.

import { spawn } from "node:child_process";
import { readdirSync, statSync } from "node:fs";
import { dirname } from "node:path";
import { createInterface } from "node:readline";
import type { Page } from "@playwright/test";
import { HAWSER } from "./harbor";
import { Phone, test } from "./phone";

const GROUP = "All hands";

test("a group of 8,000", async ({ harbor, playwright, launchOptions }) => {
  const packed = readdirSync("dist", { recursive: true, encoding: "utf8" }).filter((it) =>
    it.endsWith(".gz"),
  );
  console.log(
    `every file, compressed: ${packed.reduce((sum, it) => sum + statSync(`dist/${it}`).size, 0)} bytes`,
  );

  const crowd = spawn(`${dirname(HAWSER)}/examples/crowd`, [`${harbor.dir}/harbor`], {
    stdio: ["pipe", "pipe", "inherit"],
  });
  const answers = createInterface(crowd.stdout)[Symbol.asyncIterator]();
  const order = async (line: string) => {
    crowd.stdin.write(`${line}\n`);
    if ((await answers.next()).done) throw new Error("the crowd has gone");
  };
  // With a profile on disk, as a private window keeps its database in memory.
  const browser = await playwright.chromium.launchPersistentContext(
    `${harbor.dir}/profile`,
    launchOptions,
  );
  await browser.addInitScript(watchFrames);
  const sam = await new Phone(await browser.newPage()).join(await harbor.invite("sam"));
  const { page } = sam;
  const shown = (text: string) =>
    page.waitForFunction((it) => document.documentElement.textContent!.includes(it), text, {
      polling: 20,
    });
  /** Times a device's return from having missed these orders, until the page shows some text. */
  const miss = async (what: string, orders: string[], text: string) => {
    await browser.setOffline(true);
    await sam.sees(/^\s*Offline/);
    for (const line of orders) await order(line);
    await time(page, what, () => browser.setOffline(false).then(() => shown(text)));
  };
  await answers.next();

  await miss("joining", ["add sam", "say 1"], "(1) Hawser");
  await miss("catching up on 500 epochs", ["rotate 500", "say 1"], "(2) Hawser");
  await sam.manage(GROUP);
  await time(page, "listing the members", () =>
    page
      .getByRole("link", { name: "Members" })
      .click()
      .then(() => shown("8,000 members")),
  );
  await time(page, "finding one", () =>
    page
      .getByRole("searchbox")
      .last()
      .fill("7777")
      .then(() => shown("docker-7777")),
  );

  await sam.visit();
  await miss("catching up on 50,000 messages", ["say 50000"], "(50000) Hawser");
  await time(page, "opening the app", () => page.reload().then(() => shown("999+")));
  await time(page, "searching", () =>
    page
      .getByRole("searchbox")
      .fill("box 25000")
      .then(() => shown("Box 25000 is")),
  );
  await time(page, "going to what was found", () =>
    page
      .getByRole("link", { name: "Box 25000 is" })
      .click()
      .then(() => page.locator(".marked").waitFor()),
  );
  await time(page, "scrolling back", async () =>
    console.log(await page.getByRole("region").evaluate(scrollBack)),
  );
  await time(page, "a first message after opening, with its change of key", async () => {
    await sam.say("Here");
    await sam
      .saved()
      .filter({ hasText: /^Here$/ })
      .waitFor();
  });
  await browser.close();
  crowd.stdin.end();
});

declare let longestFrameMs: number;

/** Runs in the page. */
function watchFrames() {
  Object.assign(globalThis, { longestFrameMs: 0 });
  let last: number | undefined;
  requestAnimationFrame(function frame(now) {
    longestFrameMs = Math.max(longestFrameMs, now - (last ?? now));
    last = now;
    requestAnimationFrame(frame);
  });
}

async function time(page: Page, what: string, work: () => Promise<unknown>) {
  await page.evaluate(() => (longestFrameMs = 0));
  const began = Date.now();
  await work();
  const [tookMs, frameMs] = [Date.now() - began, await page.evaluate(() => longestFrameMs)];
  console.log(`${what}: ${tookMs} ms; longest frame ${Math.round(frameMs)} ms`);
}

/** Runs in the page. A row in view must move by just what was scrolled, or the reader sees a jump. */
async function scrollBack(view: HTMLElement) {
  const [STEP_PX, FRAMES] = [50, 600];
  let [late, jumps, last] = [0, 0, performance.now()];
  for (let frame = 0; frame < FRAMES; frame++) {
    const rows = [...view.querySelectorAll<HTMLElement>("[data-position]")];
    const row = rows.find((it) => it.offsetTop > view.scrollTop)!;
    const before = row.getBoundingClientRect().top;
    view.scrollTop -= STEP_PX;
    const now = await new Promise(requestAnimationFrame);
    jumps += Number(Math.abs(row.getBoundingClientRect().top - before - STEP_PX) > 2);
    late += Number(now - last > 25);
    last = now;
  }
  return `of ${FRAMES} frames at 3,000 px/s, ${late} were late and ${jumps} jumped`;
}
