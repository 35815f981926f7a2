import { expect } from "@playwright/test";
import { deviceWorker, test } from "./phone";

/** Runs in the worker. Until a reload, each Hello announces only version 1 of the protocol. */
function outdate() {
  const { send } = WebSocket.prototype;
  WebSocket.prototype.send = function (data) {
    const frame = Uint8Array.from(data as Uint8Array);
    let at = 0;
    const varint = (): number =>
      frame[at] < 128 ? frame[at++] : frame[at++] - 128 + 128 * varint();
    // Past the tags and lengths of the Request and its Hello, fields 1 and 9 are the versions.
    for (let skipped = 0; skipped < 4; skipped++) varint();
    while (at < frame.length) {
      const tag = varint();
      if (tag >> 3 === 1 || tag >> 3 === 9) frame[at] = 1;
      const length = tag % 8 === 1 ? 8 : varint();
      if (tag % 8 !== 0) at += length;
    }
    send.call(this, frame);
  };
}

// Bug N550.
test("an app that is too old for the relays says so, and loses nothing", async ({
  harbor,
  phone,
}) => {
  const ben = await harbor.member("ben");
  const ada = await phone();

  await test.step("its invitation still works after the update", async () => {
    const link = await harbor.invite("ada");
    await ada.page.goto(link);
    await ada.sees("You are invited");
    await deviceWorker(ada.page).evaluate(outdate);
    await ada.accept(link);
    await ada.sees("this app must be updated");
    await expect(ada.page.getByText("ask for a new one")).toHaveCount(0);
    await ada.page.reload();
    await expect(ada.page.getByRole("heading", { name: "Harborline", exact: true })).toBeVisible();
  });

  await ben(["create", "Quay", "ada"]);
  await ada.visit("Quay");
  await ada.tap("Accept");
  await ada.say("Before");
  await ada.reads(["Before"]);
  await ada.offline(() => deviceWorker(ada.page).evaluate(outdate));
  await ada.sees("this app must be updated");
  await ada.say("Meanwhile");
  await ada.sees("Sending");
  await ada.page.reload();
  await ada.reads(["Before", "Meanwhile"]);
});
