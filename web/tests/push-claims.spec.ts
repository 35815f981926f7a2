// The app says truly whether pushes will come. The browser's subscription is at a stand-in on loopback.

import { createECDH, randomBytes } from "node:crypto";
import { readFileSync, rmSync, writeFileSync } from "node:fs";
import { expect } from "@playwright/test";
import { Harbor, RELAYS } from "./harbor";
import { begin, GROUP } from "./pair";
import { test as base, type Phone } from "./phone";
import { PushService } from "./push-service";

const CLOSED = "Even when Hawser is closed";

const test = base.extend<{ service: PushService }>({
  service: async ({}, use) => {
    const service = await new PushService().start();
    await use(service);
    service.stop();
  },
  harbor: async ({}, use) => {
    const web = 'plain = true\n[push]\nallow_networks = ["127.0.0.1/32"]';
    const harbor = await Harbor.start({ web });
    await use(harbor);
    await harbor.stop();
  },
});

/** Has the browser allow notifications and subscribe at the service, until the test says otherwise. */
async function subscribing(who: Phone, service: PushService, site = "http://127.0.0.1") {
  const keys = { p256dh: [...createECDH("prime256v1").generateKeys()], auth: [...randomBytes(16)] };
  const imitate = ({ endpoint, keys }: { endpoint: string; keys: Record<string, number[]> }) => {
    Object.defineProperty(Notification, "permission", { value: "granted" });
    const current = () =>
      localStorage.getItem("vapid") && {
        endpoint,
        options: { applicationServerKey: Uint8Array.from(JSON.parse(localStorage.vapid)).buffer },
        getKey: (name: string) => Uint8Array.from(keys[name]).buffer,
        unsubscribe: async () => localStorage.removeItem("vapid"),
      };
    Object.assign(PushManager.prototype, {
      getSubscription: async () => current(),
      subscribe: async ({ applicationServerKey }: { applicationServerKey: Uint8Array }) => (
        (localStorage.vapid = JSON.stringify([...applicationServerKey])),
        current()
      ),
    });
    ServiceWorkerRegistration.prototype.showNotification = async () => {};
  };
  const endpoint = `${site}:${service.port}/ada`;
  await who.page.addInitScript(imitate, { endpoint, keys });
  return who;
}

/** Restarts each relay in turn, after this has been done to its folder. */
async function reconfigure(harbor: Harbor, change: (folder: string) => void) {
  for (const name of RELAYS) {
    await harbor.kill(name);
    change(`${harbor.dir}/harbor/nodes/${name}`);
    harbor.launch(name);
    await harbor.ready(name);
  }
}

// Bug WK5.
test("with no push key or no subscription, pushes are not promised", async ({
  harbor,
  phone,
  service,
}) => {
  const { ada } = await begin(harbor, await subscribing(await phone(), service));
  await ada.visit("You and your devices");
  await ada.sees(CLOSED);
  await ada.offline(async () => {
    await ada.page.evaluate(() => localStorage.removeItem("vapid"));
    await ada.page.reload();
    await ada.sees("Only while Hawser is open: the browser has ended its subscription");
  });
  await ada.sees(CLOSED);

  await reconfigure(harbor, (folder) => rmSync(`${folder}/push.key`));
  const reason = "Only while Hawser is open: your operator has not set up push";
  await ada.sees(reason);
  await ada.offline(async () => {
    await ada.page.reload();
    await ada.sees(reason);
  });
});

// Bug WK4.
test("a push service that the relays forbid is named", async ({ harbor, phone, service }) => {
  const { ada, eve } = await begin(harbor, await subscribing(await phone(), service));
  const allow = (host: string) =>
    reconfigure(harbor, (folder) => {
      const rest = readFileSync(`${folder}/relay.toml`, "utf8").replace(/^allow_hosts.*\n/m, "");
      const listed = rest.replace(/^\[push\]\n/m, `[push]\nallow_hosts = ["${host}"]\n`);
      writeFileSync(`${folder}/relay.toml`, listed);
    });
  await ada.visit("You and your devices");
  await ada.sees(CLOSED);
  await allow("push.invalid");
  await ada.sees("your operator does not allow your browser’s push service, 127.0.0.1");
  await allow("127.0.0.1");
  await ada.sees(CLOSED);
  await ada.page.close();
  await eve(["send", GROUP, "Berth 4, @ada"]);
  await expect.poll(() => service.answers.length).toBeGreaterThan(0);
});

// Bug WK4.
for (const host of ["127.0.0.1", "localhost"]) {
  test(`a push service at an internal address is named: ${host}`, async ({
    harbor,
    phone,
    service,
  }) => {
    const allow = (networks: string) =>
      reconfigure(harbor, (folder) => {
        const settings = readFileSync(`${folder}/relay.toml`, "utf8");
        writeFileSync(
          `${folder}/relay.toml`,
          settings.replace(/^(allow_networks = ).*/m, `$1[${networks}]`),
        );
      });
    await allow("");
    const { ada } = await begin(
      harbor,
      await subscribing(await phone(), service, `https://${host}`),
    );
    await ada.visit("You and your devices");
    await ada.sees(`your operator does not allow your browser’s push service, ${host}`);
    await allow('"127.0.0.1/32"');
    await ada.sees(CLOSED);
  });
}
