// People's words, as they are typed, shown and told of.

import { expect, type Locator } from "@playwright/test";
import { begin, box, GROUP } from "./pair";
import { test } from "./phone";

test("no part of the page is open to a translator or a spelling service", async ({
  harbor,
  phone,
}) => {
  const { ada, eve } = await begin(harbor, await phone());
  await eve(["send", GROUP, "Meet at gate 4"]);
  // A sheet is outside the app's own element.
  await ada.act("gate 4");
  await ada.sees("From eve");
  const open = await ada.page.evaluate(() =>
    [...document.querySelectorAll<HTMLElement>("*")]
      .filter((it) => it.translate || it.spellcheck || it.writingSuggestions === "true")
      .map((it) => it.tagName),
  );
  expect(open).toEqual([]);
  await expect(ada.page.locator("meta[name=google]")).toHaveAttribute("content", "notranslate");
});

test("a link ends before any script's punctuation", async ({ harbor, phone }) => {
  const { ada, eve } = await begin(harbor, await phone());
  const rota = "https://example.org/rota";
  const cases = [
    ...["”", "»", "…", "،", "।", "؟", "։", "።", "’", "—", ".”", "”and", "،ثم", "…then", "）"].map(
      (after) => ["“", rota, after],
    ),
    ["„", "https://example.org/", "“"],
    ...["Mason–Dixon", "L’Aquila", "Col·legi", "Операция_«Ы»", "צה״ל"].map((title) => [
      "",
      `https://example.org/wiki/${title}`,
      "",
    ]),
  ];
  await eve(["send", GROUP], cases.map((it) => it.join("")).join("\n"));
  await ada.reads(cases.map((it) => it.join("")));
  expect(await ada.saved().locator("a").allTextContents()).toEqual(cases.map((it) => it[1]));
});

test("people are suggested for what is typed at the cursor", async ({ harbor, phone }) => {
  const { ada } = await begin(harbor, await phone());
  const suggested = ada.page.getByRole("group", { name: "Mention" }).getByRole("button");
  await box(ada).fill(" tell @ada");
  await expect(suggested).toHaveText([/ada/]);
  await box(ada).press("Home");
  await expect(suggested).toHaveCount(0);
  await box(ada).pressSequentially("@ev");
  await expect(suggested).toHaveText([/eve/]);
  await suggested.click();
  await ada.page.keyboard.type("do ");
  await expect(box(ada)).toHaveValue("@eve do tell @ada");

  await box(ada).press("ArrowLeft");
  await box(ada).press("End");
  await box(ada).press("ArrowLeft");
  await expect(suggested).toHaveText([/ada/]);
  await suggested.click();
  await expect(box(ada)).toHaveValue("@eve do tell @ada ");
});

test("what is bold is what mentions a member", async ({ harbor, phone }) => {
  const { ada, eve } = await begin(harbor, await phone());
  const bold = (where: string) => ada.page.locator(`${where} .words b`);
  await eve(["send", GROUP, "🚢 @all, @ADA-- come. @adam and @Ben de Vries too"]);
  await expect(bold(".mentions")).toHaveText(["@ADA"]);
  await harbor.member("Ben de Vries");
  await eve(["add", GROUP, "Ben de Vries"]);
  await eve(["send", GROUP, `${"word ".repeat(500)}＠ben de vries, go`]);
  await ada.tap("Show more");
  await expect(bold("[data-position]").last()).toHaveText("＠ben de vries");
  await ada.page.context().setOffline(true);
  await ada.say("@all and @eve");
  await expect(bold(".sending")).toHaveText(["@eve"]);
});

test("each notification alerts, unless it follows another at once", async ({ harbor, phone }) => {
  const { ada, eve } = await begin(harbor, await phone());
  await ada.visit();
  const told = await ada.page.evaluateHandle(() => {
    const [standing, alerts] = [new Map<string, unknown>(), [] as boolean[]];
    Object.defineProperty(Notification, "permission", { value: "granted" });
    Object.assign(ServiceWorkerRegistration.prototype, {
      getNotifications: async ({ tag = "" } = {}) => [standing.get(tag)].filter(Boolean),
      // By the Notifications standard, one alerts if its tag is new or it says `renotify`.
      showNotification: async (_: string, options: { tag: string; renotify?: boolean }) => {
        alerts.push(Boolean(options.renotify) || !standing.has(options.tag));
        standing.set(options.tag, options);
      },
    });
    return alerts;
  });
  const startMs = Date.now();
  for (const [before, seconds] of [0, 60, 61, 120].entries()) {
    await ada.page.clock.setFixedTime(startMs + 1000 * seconds);
    await eve(["send", GROUP, "@ada, look"]);
    await expect.poll(() => told.jsonValue()).toHaveLength(before + 1);
  }
  expect(await told.jsonValue()).toEqual([true, true, false, true]);
});

test("text follows the browser's size, and banners leave the list in reach", async ({
  harbor,
  phone,
}) => {
  const { ada } = await begin(harbor, await phone());
  const { page } = ada;
  await ada.visit();
  await ada.sees("your browser may delete");
  for (const [width, height] of [
    [195, 390],
    [780, 240],
  ]) {
    await page.setViewportSize({ width, height });
    const line = page.getByRole("link", { name: GROUP });
    await line.scrollIntoViewIfNeeded();
    await expect(line).toBeInViewport({ ratio: 0.9 });
  }
  const session = await page.context().newCDPSession(page);
  await session.send("Page.setFontSizes", { fontSizes: { standard: 32 } });
  await expect(page.locator("body")).toHaveCSS("font-size", "32px");
});

test("right-to-left words keep their beginning, and start from the right", async ({
  harbor,
  phone,
}) => {
  const { ada, eve } = await begin(harbor, await phone());
  const [first, last] = ["تحذير", "النهاية"];
  const text = `${first} ${"الرافعة غير آمنة ".repeat(12)}\n${last}`;
  await eve(["send", GROUP, text]);
  await ada.sees(last);
  for (const word of [first, last]) {
    expect((await margins(ada.page.locator(".bubble"), word)).right).toBeLessThan(20);
  }
  await ada.visit();
  const preview = ada.page.locator(".line small", { hasText: first });
  expect(Math.min(...Object.values(await margins(preview, first)))).toBeGreaterThan(-2);
  // Otherwise the ellipsis covers its first letters.
  await expect(preview).toHaveCSS("direction", "rtl");
});

/** How far inside each of an element's edges a word of its text is drawn. */
function margins(element: Locator, word: string) {
  return element.evaluate((element, word) => {
    const [walk, range] = [document.createTreeWalker(element, NodeFilter.SHOW_TEXT), new Range()];
    while (walk.nextNode() && !walk.currentNode.nodeValue!.includes(word));
    const at = walk.currentNode.nodeValue!.indexOf(word);
    range.setStart(walk.currentNode, at);
    range.setEnd(walk.currentNode, at + word.length);
    const [outer, inner] = [element.getBoundingClientRect(), range.getBoundingClientRect()];
    const [left, right] = [inner.left - outer.left, outer.right - inner.right];
    return { left, right, bottom: outer.bottom - inner.bottom };
  }, word);
}
