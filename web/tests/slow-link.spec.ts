import { spawn } from "node:child_process";
import { dirname } from "node:path";
import { createInterface } from "node:readline";
import { expect } from "@playwright/test";
import { HAWSER } from "./harbor";
import { test } from "./phone";

/** The tree is 3.9 MB, so this allows for it once. */
const MOST_BYTES = 5e6;

test("a phone on a slow link joins a group of 8,000", async ({ harbor, phone }) => {
  const crowd = spawn(`${dirname(HAWSER)}/examples/crowd`, [`${harbor.dir}/harbor`], {
    stdio: ["pipe", "pipe", "inherit"],
  });
  try {
    const answers = createInterface(crowd.stdout)[Symbol.asyncIterator]();
    expect((await answers.next()).value).toBe("founded");
    for (const kbit of [750, 300]) {
      const sam = await (await phone()).join(await harbor.invite(`sam${kbit}`));
      await sam.page.context().setOffline(true);
      await sam.sees("Offline");
      crowd.stdin.write(`add sam${kbit}\n`);
      expect((await answers.next()).value).toBe(`add sam${kbit}`);
      const link = await sam.page.workers()[0].evaluateHandle(throttle, { kbit, most: MOST_BYTES });
      await sam.page.context().setOffline(false);
      const hasJoined = () => sam.page.getByText("All hands").first().isVisible();
      const isSpent = () => link.evaluate((it) => it.isSpent);
      await expect.poll(async () => (await isSpent()) || hasJoined()).toBe(true);
      // A tree that has just come may still be being checked.
      expect(await link.evaluate((it) => it.deliveredBytes)).toBeGreaterThan(3.5e6);
      await sam.sees("All hands");
    }
  } finally {
    crowd.kill();
  }
});

/**
 * Runs in the worker. New sockets share one downlink, which carries only so many bytes, and each
 * message is seen once all of it has come. While bytes move, they alone move the clock.
 */
function throttle({ kbit, most }: { kbit: number; most: number }) {
  const STEP_BYTES = 2000;
  const link = { deliveredBytes: 0, isSpent: false };
  const [realMs, realDate, later] = [performance.now.bind(performance), Date.now, setTimeout];
  let [skewMs, stoppedMs] = [0, null as number | null];
  performance.now = () => (stoppedMs ?? realMs()) + skewMs;
  Date.now = () => realDate() + performance.now() - realMs();

  const timers = new Map<() => void, number>();
  const queues = new Map<WebSocket, { left: number; deliver: () => void }[]>();
  const pump = async () => {
    for (stoppedMs = realMs(); queues.size > 0 && !link.isSpent; await new Promise(yielding)) {
      for (const [socket, queue] of queues) {
        const bytes =
          socket.readyState === WebSocket.OPEN ? Math.min(queue[0].left, STEP_BYTES) : 0;
        skewMs += (8 * bytes) / kbit;
        link.isSpent = (most -= bytes) < 0;
        if ((queue[0].left -= bytes) === 0) queue.shift()!.deliver();
        if (queue.length === 0 || socket.readyState !== WebSocket.OPEN) queues.delete(socket);
      }
      for (const [wake, dueMs] of timers)
        if (dueMs <= performance.now()) (timers.delete(wake), wake());
    }
    [skewMs, stoppedMs] = [performance.now() - realMs(), null];
  };
  const yielding = (wake: (_: unknown) => void) => later(wake);

  Object.assign(globalThis, {
    // The worker's timers only end waits, so it does no harm that one fires twice.
    setTimeout: (wake: () => void, ms: number) => (
      timers.set(wake, performance.now() + ms),
      later(wake, ms)
    ),
    WebSocket: class extends WebSocket {
      constructor(...args: ConstructorParameters<typeof WebSocket>) {
        super(...args);
        this.addEventListener("message", (event) => {
          event.stopImmediatePropagation();
          const left = event.data.byteLength;
          const deliver = () => ((link.deliveredBytes += left), this.onmessage?.(event));
          queues.set(this, [...(queues.get(this) ?? []), { left, deliver }]);
          if (stoppedMs === null) void pump();
        });
      }
    },
  });
  return link;
}
