// Checking a screen for what would shut people out.

import { expect } from "@playwright/test";
import axe from "axe-core";
import type { Phone } from "./phone";

/** What breaks WCAG 2.2 at level AA, in either colour scheme. */
export async function barriers({ page }: Phone) {
  if (!(await page.evaluate("window.axe !== undefined"))) await page.evaluate(axe.source);
  const found = [];
  for (const colorScheme of ["light", "dark"] as const) {
    await page.emulateMedia({ colorScheme });
    const runOnly = ["wcag2a", "wcag2aa", "wcag21a", "wcag21aa", "wcag22aa"];
    const { violations, passes } = await page.evaluate<axe.AxeResults>(
      `axe.run(${JSON.stringify({ runOnly })})`,
    );
    expect(passes.map(({ id }) => id)).toContain("color-contrast");
    found.push(
      ...violations.flatMap(({ id, nodes }) =>
        nodes.map((it) => `${colorScheme} ${id}: ${it.html}`),
      ),
    );
  }
  const spills = () =>
    [document.documentElement, ...document.querySelectorAll(".scroll, dialog")]
      .filter((it) => it.scrollWidth > it.clientWidth)
      .map((it) => `${it.tagName} scrolls sideways`);
  return [...found, ...(await page.evaluate(spills))];
}
