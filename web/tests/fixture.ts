// One relay, a terminal and a browser's profile in one folder, with the fixed date and address that
// fixtures/README.md describes.

import { type ChildProcess, execFileSync, spawn } from "node:child_process";
import { randomInt } from "node:crypto";
import { once } from "node:events";
import { mkdtempSync, rmSync, symlinkSync } from "node:fs";
import { tmpdir } from "node:os";
import { resolve } from "node:path";
import {
  test as base,
  type BrowserContext,
  chromium,
  expect,
  type LaunchOptions,
} from "@playwright/test";
import { HAWSER } from "./harbor";
import { Phone } from "./phone";

export const FIXTURES = resolve("../fixtures");
export const APP = "http://127.0.0.1:7400/";
const WRITTEN_S = 1_780_315_200;

export class Fixture {
  readonly dir = mkdtempSync(`${tmpdir()}/hawser-web-`);
  private host = `127.0.${randomInt(1, 256)}.${randomInt(1, 255)}`;
  private env: Record<string, string> = {};
  private relay?: ChildProcess;
  private browser?: BrowserContext;
  private errors: string[] = [];

  constructor(private options: LaunchOptions) {}

  /** Has the relay serve this app, and the clocks show so many minutes after the fixture's time. */
  prepare(app: string, minutes: number) {
    const shim = `${this.dir}/shim.so`;
    const flags = ["-shared", "-fPIC", "-U_FORTIFY_SOURCE"];
    execFileSync("cc", [...flags, `${FIXTURES}/shim.c`, "-ldl", "-o", shim]);
    symlinkSync(resolve(app), `${this.dir}/app`);
    this.env = {
      LD_PRELOAD: shim,
      FIXTURE_CLOCK: String(WRITTEN_S + 60 * minutes - Math.floor(Date.now() / 1000)),
      FIXTURE_HOST: this.host,
      HAWSER_HOME: "terminal",
      HAWSER_KEY_FILE: "key",
      HAWSER_TIMEOUT: "90s",
    };
  }

  /** Gives the relay and the terminal another address, which an open browser does not follow. */
  hideFromBrowser() {
    this.host = this.host.replace("127.0.", "127.1.");
    this.env.FIXTURE_HOST = this.host;
  }

  run(...args: string[]) {
    return String(
      execFileSync(HAWSER, args, { env: this.env, cwd: this.dir, stdio: "pipe" }),
    ).trim();
  }

  /** What a command prints with `--json`. */
  terminal(...args: string[]): any[] {
    const lines = this.run("--json", ...args).split("\n");
    return lines.filter(Boolean).map((line) => JSON.parse(line));
  }

  async startRelay() {
    const args = ["relay", "--config", "nodes/relay-1/relay.toml"];
    this.relay = spawn(HAWSER, args, { env: this.env, cwd: this.dir, stdio: "ignore" });
    const url = `http://${this.host}:7402/readyz`;
    const isReady = async () => {
      const answer = await fetch(url);
      if ((await answer.text()).includes("admin resume")) {
        this.run("admin", "resume", "--keep-invitations");
      }
      return answer.ok;
    };
    await expect.poll(() => isReady().catch(String)).toBe(true);
  }

  async stopRelay() {
    if (this.relay?.kill()) await once(this.relay, "exit");
  }

  /** The service worker is blocked, so that the profile holds no copy of the app. */
  async openBrowser() {
    this.browser = await chromium.launchPersistentContext(`${this.dir}/profile`, {
      ...this.options,
      env: { ...process.env, ...this.env },
      serviceWorkers: "block",
    });
    this.browser.on("weberror", (error) => this.errors.push(String(error.error())));
    return new Phone(await this.browser.newPage());
  }

  async closeBrowser() {
    await this.browser?.close();
  }

  async end() {
    await Promise.all([this.closeBrowser(), this.stopRelay()]);
    rmSync(this.dir, { recursive: true });
    expect(this.errors).toEqual([]);
  }
}

export const test = base.extend<{ fixture: Fixture }>({
  fixture: async ({ launchOptions }, use) => {
    const fixture = new Fixture(launchOptions);
    await use(fixture);
    await fixture.end();
  },
});
