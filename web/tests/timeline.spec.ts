import { expect } from "@playwright/test";
import { test } from "./phone";

const GROUP = "All hands";
const [SENDERS, EACH] = [5, 10_000];

test("50,000 messages are caught up on with progress, kept, searched and scrolled", async ({
  harbor,
  phone,
}) => {
  const names = Array.from({ length: SENDERS }, (_, n) => `docker-${n}`);
  const dockers = await Promise.all(names.map((name) => harbor.member(name)));
  const ada = await (await phone()).join(await harbor.invite("ada"));
  const { page } = ada;
  await dockers[0](["create", GROUP, "ada", ...names.slice(1)]);
  // A stranger's group would pause long before 50,000 messages.
  await ada.visit(GROUP);
  await ada.tap("Accept");
  await expect(page.getByRole("button", { name: "Accept" })).toHaveCount(0);
  await page.getByRole("link", { name: "Back" }).click();
  await ada.sees(GROUP);
  await page.context().setOffline(true);
  await ada.sees(/^\s*Offline/);
  const tally = (n: number) =>
    Array.from({ length: EACH }, (_, box) => `Box ${n}/${box}.`).join("\n");
  await Promise.all(dockers.map((docker, n) => docker(["send", GROUP], tally(n))));
  await page.evaluate("glimpses.clear()");
  await page.context().setOffline(false);
  await ada.glimpses("Catching up");
  await expect(page).toHaveTitle("(50000) Hawser", { timeout: 500_000 });
  await page.reload();
  await expect(page).toHaveTitle("(50000) Hawser");

  await page.getByRole("searchbox").fill("3/5000.");
  await page.getByRole("link", { name: "Box 3/5000." }).click();
  await expect(page.locator(".marked")).toBeInViewport();
  // A row in view moves by just what was scrolled, while stretches come and go around it.
  const { jumps, most, passed } = await page.getByRole("region").evaluate(async (view) => {
    const rows = () => [...view.querySelectorAll<HTMLElement>("[data-position]")];
    const top = () => rows().find((it) => it.offsetTop > view.scrollTop)!;
    const from = Number(top().dataset.position);
    let [jumps, most, passed] = [0, 0, 0];
    while (passed < 300) {
      const [row, by] = [top(), Math.min(100, view.scrollTop)];
      const before = row.getBoundingClientRect().top;
      view.scrollTop -= by;
      await new Promise(requestAnimationFrame);
      jumps += Number(Math.abs(row.getBoundingClientRect().top - before - by) > 2);
      [most, passed] = [Math.max(most, rows().length), from - Number(top().dataset.position)];
    }
    return { jumps, most, passed };
  });
  expect({ jumps, most }, `over ${passed} rows`).toEqual({ jumps: 0, most: 120 });
  await ada.tap(/^Go to the latest/);
  await expect(ada.saved().last()).toHaveText(/\/9999\./);
  await expect(page).toHaveTitle("Hawser");
});
