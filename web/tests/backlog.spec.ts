// A browser that is closed before it has caught up, and whose backlog then expires.

import { expect } from "@playwright/test";
import { opened } from "./burglar";
import { begin } from "./pair";
import { deviceWorker, test } from "./phone";

const GROUP = "Night shift";

/**
 * Runs in the worker, and withholds the backlog's records. Without `earlierHead` it notes the Head.
 * With one, it is 20 days later, and all that came before that Head has expired.
 */
function withholdBacklog(earlierHead?: number[]) {
  // The keys of these kinds in a Notice. A Gap has the same fields as a Head.
  const [RECORDS, HEAD, GAP] = [[0x0a, 0x72, 0x7a], 0x2a, 0x32];
  // A record becomes an unknown field of its frame, so that the device still gives its credit back.
  const UNKNOWN = 0x7a;
  const { set } = Object.getOwnPropertyDescriptor(WebSocket.prototype, "onmessage")!;
  const now = Date.now;
  if (earlierHead) Date.now = () => now() + 20 * 86_400_000;
  let heads = 0;
  const scope = Object.assign(self, { withholding: true });
  const filter = (frame: number[]) => {
    const kept: number[][] = [];
    for (let at = 0; at < frame.length;) {
      let [body, length] = [at + 1, 0];
      do length += (frame[body] & 127) << (7 * (body - at - 1));
      while (frame[body++] & 128);
      const [notice, kind] = [frame.slice(at, body + length), frame[body]];
      if (kind === HEAD) Object.assign(self, { head: notice });
      if (kind === HEAD && earlierHead && ++heads === 1) kept.push(earlierHead.with(2, GAP));
      else if (RECORDS.includes(kind) && heads <= 1 && scope.withholding)
        kept.push(notice.with(0, UNKNOWN));
      else kept.push(notice);
      at = body + length;
    }
    return kept.flat();
  };
  Object.defineProperty(WebSocket.prototype, "onmessage", {
    set(handle) {
      const pieces: number[][] = [];
      set!.call(this, ({ data }: MessageEvent) => {
        const piece = [...new Uint8Array(data)];
        pieces.push(piece.slice(0, -1));
        if (piece.at(-1) === 0) return;
        handle({ data: Uint8Array.from([...filter(pieces.splice(0).flat()), 1]).buffer });
      });
    },
  });
}

test("a saved key change opens the messages after it once the relays' copy has expired", async ({
  harbor,
  phone,
}) => {
  const eve = await harbor.member("eve");
  const ada = await (await phone()).join(await harbor.invite("ada"));
  await eve(["create", GROUP, "ada"]);
  await ada.visit(GROUP);
  await ada.tap("Accept");
  await expect(ada.page.getByRole("region", { name: "Request" })).toHaveCount(0);
  // The group that she is looking at would be read at once, with no commits saved first.
  await ada.visit();
  const worker = () => deviceWorker(ada.page);
  await ada.offline(async () => {
    await eve(["send", GROUP], "Old\n".repeat(600));
    await eve(["rotate", GROUP]);
    await eve(["send", GROUP, "Expires"]);
    await worker().evaluate(withholdBacklog, undefined);
  });
  const hasPage = async () =>
    (await opened(ada.page)).some((it) => it.name.startsWith("on-demand/"));
  await expect.poll(hasPage).toBe(true);
  const head = await worker().evaluate<number[]>("head");

  await ada.offline(async () => {
    await eve(["send", GROUP, "Young"]);
    await ada.visit(GROUP);
    await ada.page.reload();
    await ada.sees(/You were added/);
    await worker().evaluate(withholdBacklog, head);
  });
  await ada.reads(["Young"]);
  await expect(ada.page.locator(".remark.alarm")).toHaveCount(1);
});

test("a reply waits until a long backlog has been read", async ({ harbor, phone }) => {
  const eve = await harbor.member("eve");
  const ada = await (await phone()).join(await harbor.invite("ada"));
  await eve(["create", GROUP, "ada"]);
  await ada.visit(GROUP);
  await ada.tap("Accept");
  await expect(ada.page.getByRole("region", { name: "Request" })).toHaveCount(0);
  await ada.offline(async () => {
    await eve(["send", GROUP], "Old\n".repeat(1200));
    await eve(["rotate", GROUP]);
    await eve(["send", GROUP, "Who can take berth 4?"]);
    await ada.page.reload();
    await ada.sees(/You were added/);
    await deviceWorker(ada.page).evaluate(withholdBacklog, undefined);
  });
  await expect(ada.page.getByRole("progressbar", { name: "Catching up" })).toBeVisible();
  await ada.say("I can");
  const newest = async () => (await eve(["read", GROUP, "-n1"]))[0].text;
  expect(await newest()).toBe("Who can take berth 4?");

  await ada.offline(() => deviceWorker(ada.page).evaluate("withholding = false"));
  await expect.poll(newest).toBe("I can");
  await expect(ada.page.getByRole("progressbar", { name: "Catching up" })).toHaveCount(0);
});

// Bug WK10.
test("a leave is confirmed before a long backlog has been read", async ({ harbor, phone }) => {
  const { ada, eve } = await begin(harbor, await phone());
  await ada.offline(async () => {
    await eve(["send", GROUP], "Old\n".repeat(1200));
    await ada.page.reload();
    await ada.sees(/You were added/);
    await deviceWorker(ada.page).evaluate(withholdBacklog, undefined);
  });
  await expect(ada.page.getByRole("progressbar", { name: "Catching up" })).toBeVisible();
  await ada.manage(GROUP);
  for (const name of ["Leave group", "Leave"]) await ada.tap(name);
  const people = async () => (await eve(["show", GROUP]))[0].devices;
  await expect.poll(people).toBe(1);
  await eve(["send", GROUP, "She has gone"]);
  // A backlog that moved would have the screen drawn again.
  const details = async () => (
    await ada.visit(),
    await ada.manage(GROUP),
    ada.page.locator("main").innerText()
  );
  await expect.poll(details).toContain("You are no longer in this group");
});
