// A person with a browser, who goes only by what the page shows.

import { readFileSync } from "node:fs";
import {
  test as base,
  type BrowserContext,
  type BrowserContextOptions,
  expect,
  type Locator,
  type Page,
} from "@playwright/test";
import { Harbor, passcodes } from "./harbor";
import { Uplink } from "./uplink";

/** The worker that runs the device, and not one that verifies for it. */
export const deviceWorker = (page: Page) =>
  page.workers().findLast((it) => it.url().includes("/main-"))!;

export class Phone {
  constructor(readonly page: Page) {}

  async join(link: string, region?: string) {
    await this.page.goto(link);
    if (region) await this.page.getByLabel("Nearest region").selectOption(region);
    await this.accept(link);
    await expect(this.page.getByRole("heading", { name: "Harborline", exact: true })).toBeVisible();
    return this;
  }

  /** Types the passcode of the link that is open, and asks to join. */
  async accept(link: string) {
    await this.page.getByLabel("Passcode").fill(passcodes.get(link)!);
    await this.tap(/^Join as/);
  }

  /** Notes the passcode that is on show, as this link's. */
  async readPasscode(link: string) {
    passcodes.set(link, await this.page.getByRole("dialog").locator("strong").innerText());
    return link;
  }

  /** Goes to the list of groups, and then follows these links. */
  async visit(...links: (string | RegExp)[]) {
    if (!this.page.url().endsWith("#/")) {
      await this.move(() => this.page.evaluate(() => (location.hash = "#/")));
    }
    for (const name of links) await this.follow(this.page.getByRole("link", { name }).first());
  }

  /** Goes to a group's details, and then follows these links. */
  async manage(group: string, ...links: (string | RegExp)[]) {
    await this.visit(group);
    await this.follow(this.page.getByTitle("Group details"));
    for (const name of links) await this.follow(this.page.getByRole("link", { name }));
  }

  /** Runs a script first in each worker from now on. Service workers must be blocked. */
  prefaceWorker(script: string) {
    return this.page.route("**/assets/main-*.js", (route) => {
      const own = readFileSync(`dist${new URL(route.request().url()).pathname}`, "utf8");
      return route.fulfill({ contentType: "text/javascript", body: `${script};${own}` });
    });
  }

  follow(link: Locator) {
    return this.move(() => link.click());
  }

  /**
   * The app hears of a new address a moment after the click, and until then the old screen is up,
   * with controls that may have the same names. This returns once it has gone.
   */
  private async move(go: () => Promise<unknown>) {
    const move = await this.page.evaluateHandle(() => ({
      heard: new Promise((done) => addEventListener("hashchange", () => setTimeout(done))),
    }));
    await go();
    await move.evaluate(({ heard }) => heard);
  }

  tap(name: string | RegExp) {
    return this.page.getByRole("button", { name, exact: true }).last().click();
  }

  async say(text: string) {
    await this.page.getByRole("textbox", { name: "Message" }).fill(text);
    await this.tap("Send");
  }

  /** Opens a saved message's actions, and chooses these. */
  async act(text: string, ...actions: string[]) {
    await this.saved().filter({ hasText: text }).last().click();
    for (const action of actions) await this.tap(action);
  }

  saved() {
    return this.page.locator("[data-position] .words");
  }

  /** Waits until the open group shows just these messages, in this order. */
  reads(texts: string[]) {
    return expect(this.saved()).toHaveText(texts);
  }

  /** Waits until the edits, deletions and reactions that the open group shows are in the log. */
  hasSentAll() {
    return expect(this.page.getByText("still to be sent")).toHaveCount(0);
  }

  /** Has no network while this is done. */
  async offline(meanwhile: () => Promise<unknown>) {
    await this.page.evaluate(() => navigator.serviceWorker.ready.then(() => {}));
    await this.page.context().setOffline(true);
    await expect(this.page.getByText(/^\s*Offline/).first()).toBeAttached();
    await meanwhile();
    await this.page.context().setOffline(false);
  }

  /** Waits until the page has shown this toast, or a progress bar of this name, however briefly. */
  glimpses(text: string) {
    return expect.poll(() => this.page.evaluate(() => [...glimpses].join("\n"))).toContain(text);
  }

  sees(text: string | RegExp) {
    return expect(this.page.getByText(text).filter({ visible: true }).first()).toBeVisible();
  }
}

declare const glimpses: Set<string>;

/** Runs in each page. A test that looked for these could come too late, as they go by themselves. */
function noteGlimpses() {
  Object.assign(globalThis, { glimpses: new Set() });
  const look = () => {
    for (const it of document.querySelectorAll(".toast, progress")) {
      if (it.checkVisibility()) glimpses.add(it.ariaLabel ?? it.textContent);
    }
  };
  new MutationObserver(look).observe(document, { childList: true, subtree: true });
}

/** Any script error or breach of the content security policy, on any page, fails the test. */
async function watch(context: BrowserContext, faults: string[]) {
  await context.addInitScript(noteGlimpses);
  // Chromium would ask its maker's push service.
  await context.addInitScript(() => {
    if (!globalThis.PushManager) return;
    PushManager.prototype.subscribe = () => Promise.reject(new Error("no push service answered"));
  });
  context.on("weberror", (error) => faults.push(String(error.error())));
  context.on("console", (line) => {
    if (line.text().includes("Content Security Policy")) faults.push(line.text());
  });
}

interface Fixtures {
  harbor: Harbor;
  phone: (options?: BrowserContextOptions) => Promise<Phone>;
  /** A browser of its own, with these arguments, whose profile is `${harbor.dir}/profile`. */
  installed: (...args: string[]) => Promise<Phone>;
}

export const test = base.extend<Fixtures>({
  installed: async ({ harbor, playwright, launchOptions }, use) => {
    const [contexts, faults] = [[] as BrowserContext[], [] as string[]];
    await use(async (...args) => {
      const options = { ...launchOptions, args };
      const context = await playwright.chromium.launchPersistentContext(
        `${harbor.dir}/profile`,
        options,
      );
      contexts.push(context);
      await watch(context, faults);
      return new Phone(await context.newPage());
    });
    await Promise.all(contexts.map((context) => context.close()));
    expect(faults).toEqual([]);
  },
  harbor: async ({}, use) => {
    const harbor = await Harbor.start();
    await use(harbor);
    await harbor.stop();
  },
  phone: async ({ browser }, use) => {
    const [contexts, faults] = [[] as BrowserContext[], [] as string[]];
    await use(async (options) => {
      const uplink = await new Uplink().start();
      // It would slow a measurement.
      const proxy = process.env.KIND === "measure" ? undefined : uplink.proxy;
      const context = await browser.newContext({ reducedMotion: "reduce", proxy, ...options });
      uplink.follow(context);
      context.on("close", () => uplink.stop());
      contexts.push(context);
      await watch(context, faults);
      return new Phone(await context.newPage());
    });
    await Promise.all(contexts.map((context) => context.close()));
    expect(faults).toEqual([]);
  },
});
