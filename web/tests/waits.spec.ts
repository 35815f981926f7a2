// A message that may not go yet says why.

import { expect } from "@playwright/test";
import { begin } from "./pair";
import { deviceWorker, test } from "./phone";

/** The keys of these kinds in a Notice. */
const [COLLECT, TURN, FOUND] = [0x4a, 0x52, 0x6a];

/**
 * Runs in the worker. It is two days later, and notices of the kinds in `withheld` are lost.
 * While Turns are, so are commits, as a quiet group would take one without a Turn.
 */
function withhold(withheld: number[]) {
  // A notice becomes an unknown field of its frame, so that the device still gives its credit back.
  const [UNKNOWN, COMMIT] = [0x7a, 0x52];
  const { set } = Object.getOwnPropertyDescriptor(WebSocket.prototype, "onmessage")!;
  const now = Date.now;
  Date.now = () => now() + 2 * 86_400_000;
  const scope = Object.assign(self, { withheld });
  const hide = (frame: number[], kinds: number[]) => {
    for (let at = 0; at < frame.length;) {
      let [body, length] = [at + 1, 0];
      do length += (frame[body] & 127) << (7 * (body - at - 1));
      while (frame[body++] & 128);
      if (kinds.includes(frame[body])) frame[at] = UNKNOWN;
      at = body + length;
    }
  };
  const { send } = WebSocket.prototype;
  WebSocket.prototype.send = function (data) {
    const frame = [...(data as Uint8Array)];
    if (scope.withheld.length > 0) hide(frame, [COMMIT]);
    send.call(this, Uint8Array.from(frame));
  };
  Object.defineProperty(WebSocket.prototype, "onmessage", {
    set(handle) {
      const pieces: number[][] = [];
      set!.call(this, ({ data }: MessageEvent) => {
        const piece = [...new Uint8Array(data)];
        pieces.push(piece.slice(0, -1));
        if (piece.at(-1) === 0) return;
        const frame = pieces.splice(0).flat();
        hide(frame, scope.withheld);
        handle({ data: Uint8Array.from([...frame, 1]).buffer });
      });
    },
  });
}

test("a message says that it waits for a connection, the daily check, and a change of key", async ({
  harbor,
  phone,
}) => {
  const { ada, said } = await begin(harbor, await phone());
  const withholdOnly = (kinds: number[]) =>
    deviceWorker(ada.page).evaluate((withheld) => void Object.assign(self, { withheld }), kinds);
  await ada.say("Before");
  await ada.reads(["Before"]);
  await ada.page.evaluate(() => navigator.serviceWorker.ready.then(() => {}));
  await ada.page.context().setOffline(true);
  // After a reload a browser cannot tell that it is no copy.
  await ada.page.reload();
  await ada.say("Berth 4");
  await ada.sees("Waiting for a connection");
  await deviceWorker(ada.page).evaluate(withhold, [COLLECT, TURN, FOUND]);
  await ada.page.context().setOffline(false);
  await ada.sees("Waiting until the relays say that no member is revoked");
  await withholdOnly([COLLECT, TURN]);
  await ada.sees("Waiting until this device has changed its key");
  await withholdOnly([]);
  await ada.reads(["Before", "Berth 4"]);
  await expect.poll(async () => (await said()).length).toBe(2);
});
