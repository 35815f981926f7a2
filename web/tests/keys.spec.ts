import { execFileSync, execSync } from "node:child_process";
import { createHash, X509Certificate } from "node:crypto";
import { mkdirSync, readFileSync } from "node:fs";
import { expect } from "@playwright/test";
import { barriers } from "./axe";
import { Harbor } from "./harbor";
import { Phone, test } from "./phone";
import { photograph, scan } from "./scanner";

const GROUP = "Night shift";

test("reloads, a second tab and a killed browser neither lose nor repeat a message", async ({
  harbor,
  playwright,
  launchOptions,
}) => {
  const launch = () =>
    playwright.chromium.launchPersistentContext(`${harbor.dir}/profile`, launchOptions);
  const [chidi, said] = [await harbor.member("chidi"), [] as string[]];
  let browser = await launch();
  let ada = await new Phone(await browser.newPage()).join(await harbor.invite("ada"));
  await chidi(["create", GROUP, "ada"]);
  await ada.visit(GROUP);
  const address = ada.page.url();
  /** Returns as soon as the page shows it, whether as sending or as saved. */
  const say = async (text: string) => {
    said.push(text);
    await ada.say(text);
    await ada.page.locator(".words", { hasText: text }).waitFor();
  };

  for (const round of [1, 2, 3]) {
    await say(`Before reload ${round}`);
    await ada.page.reload();
  }
  await say("In the first tab");
  const first = ada;
  ada = new Phone(await browser.newPage());
  await ada.page.goto(address);
  await ada.tap("Use it here");
  await first.sees("open in another tab");
  await say("In the second tab");

  for (const round of [1, 2]) {
    const rotating = chidi(["rotate", GROUP]);
    await say(`Before kill ${round}`);
    const closed = browser.waitForEvent("close");
    killAllUsing(`${harbor.dir}/profile`);
    await Promise.all([closed, rotating]);
    browser = await launch();
    ada = new Phone(await browser.newPage());
    await ada.page.goto(address);
  }
  await say("After it all");
  await ada.reads(said);
  await expect(ada.page.locator(".alarm")).toHaveCount(0);
  expect((await chidi(["search", GROUP])).map(({ text }) => text)).toEqual(said);
  await browser.close();
});

test("after each start, a browser changes its key in a group before it first sends there", async ({
  harbor,
  phone,
}) => {
  const chidi = await harbor.member("chidi");
  let ada = await (await phone()).join(await harbor.invite("ada"));
  await chidi(["create", GROUP, "ada"]);
  await ada.visit(GROUP);
  const said: string[] = [];
  /** The epoch that the message was encrypted for. Only Ada commits. */
  const say = async (text: string): Promise<number> => {
    said.push(text);
    await ada.say(text);
    await ada.reads(said);
    return (await chidi(["read", GROUP, "--all"])).findLast((it) => it.text === text).epoch;
  };
  const takeOver = async () => {
    const other = new Phone(await ada.page.context().newPage());
    await other.page.goto(ada.page.url());
    await other.tap("Use it here");
    ada = other;
  };
  let epoch = await say("Before");
  const reload = () => ada.page.reload();
  for (const [round, start] of [reload, reload, takeOver].entries()) {
    await start();
    epoch++;
    expect([await say(`First ${round}`), await say(`Second ${round}`)]).toEqual([epoch, epoch]);
  }
});

/** Kills the browser that has this profile, with all the processes in its group. */
function killAllUsing(profile: string) {
  const processes = String(execSync("ps -A -ww -o pgid= -o args=", { maxBuffer: 1 << 28 })).split(
    "\n",
  );
  const browser = processes.find((line) => line.includes(`--user-data-dir=${profile}`))!;
  process.kill(-parseInt(browser), "SIGKILL");
}

test("a second device joins its person's groups by QR code, and can be revoked", async ({
  harbor,
  phone,
}) => {
  const chidi = await harbor.member("chidi");
  const link = await harbor.invite("ada");
  const [ada, tablet] = [await (await phone()).join(link), await phone()];
  await chidi(["create", GROUP, "ada"]);
  await ada.sees(GROUP);

  await tablet.page.goto(link);
  await tablet.accept(link);
  await tablet.sees("That invitation did not work");
  await tablet.tap("Use another");

  await ada.visit("You and your devices");
  await ada.tap("Link a device");
  const { pixels, size } = await ada.page.locator("svg.qr").evaluate(photograph);
  await tablet.join(await ada.readPasscode(scan(pixels, size)!));
  await tablet.visit(GROUP);
  await tablet.say("From the tablet");
  await tablet.reads(["From the tablet"]);
  await ada.sees("In all of this device’s groups");

  await ada.tap("Revoke");
  await ada.tap("Revoke for good");
  await tablet.sees("can no longer connect");
  await chidi(["send", GROUP, "Not for the tablet"]);
  await ada.visit(GROUP);
  await ada.reads(["From the tablet", "Not for the tablet"]);
  await ada.sees("A device of ada left or was removed");
  await expect.poll(() => chidi(["show", GROUP])).toMatchObject([{ devices: 2 }]);
  await tablet.reads(["From the tablet"]);
});

test("added again by a stranger, a browser sends nothing until its user has checked", async ({
  harbor,
  phone,
}) => {
  const [chidi, mallory] = await Promise.all(["chidi", "mallory"].map((it) => harbor.member(it)));
  const ada = await (await phone()).join(await harbor.invite("ada"));
  await chidi(["create", GROUP, "ada"]);
  await ada.visit(GROUP);
  await chidi(["remove", GROUP, "ada"]);
  await ada.sees("You keep what you have");
  await chidi(["add", GROUP, "mallory"]);
  await mallory(["add", GROUP, "ada"]);
  await expect(ada.page.getByRole("alert")).toContainText("Nobody you knew has vouched");
  await ada.say("The gate code is 7291");
  await mallory(["send", GROUP, "What is the code?"]);
  await ada.reads(["What is the code?"]);
  await ada.sees("Waiting until you confirm this group");
  expect(await barriers(ada)).toEqual([]);

  await ada.follow(ada.page.getByRole("link", { name: "Check it" }));
  await expect(ada.page.locator(".card bdi")).toHaveText(["mallory"]);
  expect(await barriers(ada)).toEqual([]);
  expect(await mallory(["search", GROUP, "7291"])).toEqual([]);
  await ada.tap("I have checked");
  await ada.tap("Trust it");
  await ada.reads(["What is the code?", "The gate code is 7291"]);
  await expect(ada.page.getByRole("alert")).toHaveCount(0);
});

test("a browser is shown the public certificate, and a terminal the federation's", async ({
  playwright,
  launchOptions,
}, { outputDir }) => {
  mkdirSync(outputDir, { recursive: true });
  const [certificate, key] = [`${outputDir}/public.crt`, `${outputDir}/public.key`];
  const request = "req -x509 -newkey rsa:2048 -nodes -subj /CN=localhost".split(" ");
  execFileSync("openssl", [...request, "-keyout", key, "-out", certificate], { stdio: "ignore" });
  const { publicKey } = new X509Certificate(readFileSync(certificate));
  const pin = createHash("sha256").update(publicKey.export({ type: "spki", format: "der" }));
  const args = [`--ignore-certificate-errors-spki-list=${pin.digest("base64")}`];

  const web = `certificate = "${certificate}"\nkey = "${key}"`;
  const harbor = await Harbor.start({ host: "localhost", web });
  try {
    const chidi = await harbor.member("chidi");
    const browser = await playwright.chromium.launchPersistentContext(`${harbor.dir}/profile`, {
      ...launchOptions,
      args,
    });
    const ada = new Phone(await browser.newPage());
    await ada.join(await harbor.invite("ada", `https://localhost:${harbor.port}/`));
    await chidi(["create", GROUP, "ada"]);
    await ada.sees(GROUP);
    await expect(fetch(`http://localhost:${harbor.port}/`)).rejects.toThrow();
    await browser.close();
  } finally {
    await harbor.stop();
  }
});
