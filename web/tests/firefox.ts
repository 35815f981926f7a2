// The system's Firefox, driven over its Marionette protocol. Playwright drives only its own build,
// and cannot see or press the browser's notifications.

import { type ChildProcess, execSync, spawn } from "node:child_process";
import { once } from "node:events";
import { mkdirSync, readFileSync, writeFileSync } from "node:fs";
import { connect, type Socket } from "node:net";
import { expect } from "@playwright/test";

/** Its only way to other hosts is through the push service, which refuses. */
const preferences = (pushPort: number) => ({
  "marionette.port": 0,
  "dom.push.serverURL": `ws://127.0.0.1:${pushPort}/`,
  "dom.push.testing.allowInsecureServerURL": true,
  "alerts.useSystemBackend": false,
  "network.proxy.type": 1,
  "network.proxy.http": "127.0.0.1",
  "network.proxy.http_port": pushPort,
  "network.proxy.ssl": "127.0.0.1",
  "network.proxy.ssl_port": pushPort,
  "network.proxy.failover_direct": false,
  "network.proxy.allow_bypass": false,
  "network.dns.disabled": true,
  "network.trr.mode": 5,
});

const ALERTS = '[...Services.wm.getEnumerator("alert:alert")]';

export class Firefox {
  private process: ChildProcess;
  private socket!: Socket;

  constructor(
    private profile: string,
    pushPort: number,
  ) {
    const lines = Object.entries(preferences(pushPort)).map(
      (pair) => `user_pref(${JSON.stringify(pair).slice(1, -1)});`,
    );
    mkdirSync(profile);
    writeFileSync(`${profile}/user.js`, lines.join("\n"));
    const program =
      process.env.FIREFOX ??
      String(execSync("command -v firefox-esr || command -v firefox")).trim();
    const args = [
      "--headless",
      "--marionette",
      "--remote-allow-system-access",
      "--profile",
      profile,
    ];
    this.process = spawn(program, args, {
      stdio: "ignore",
      env: { ...process.env, HOME: profile },
    });
  }

  async attach() {
    const port = () => Number(readFileSync(`${this.profile}/MarionetteActivePort`));
    await expect(() => expect(port()).toBeGreaterThan(0)).toPass({
      intervals: [100],
      timeout: 90_000,
    });
    this.socket = connect(port(), "127.0.0.1");
    await this.receive();
    await this.command("WebDriver:NewSession", { timeouts: { implicit: 90_000 } });
    // Marionette turns this off as it starts.
    await this.inBrowser('Services.prefs.setBoolPref("dom.push.connection.enabled", true)');
  }

  async quit() {
    this.socket?.destroy();
    if (this.process.kill()) await once(this.process, "exit");
  }

  /** Opens a tab beside the first, which stays blank. */
  async open(url: string) {
    await this.command("WebDriver:NewWindow", { type: "tab" });
    await this.turnToNewTab();
    await this.command("WebDriver:Navigate", { url });
  }

  tabs = (): Promise<string[]> => this.command("WebDriver:GetWindowHandles");

  async turnToNewTab() {
    await expect.poll(this.tabs).toHaveLength(2);
    await this.turnTo(1);
  }

  async turnTo(tab: number) {
    await this.command("WebDriver:SwitchToWindow", { handle: (await this.tabs())[tab] });
  }

  async closeTab() {
    await this.command("WebDriver:CloseWindow");
    await this.turnTo(0);
  }

  /** Waits for an element, and returns its id. */
  async find(xpath: string) {
    const { value } = await this.command("WebDriver:FindElement", { using: "xpath", value: xpath });
    return Object.values(value)[0];
  }

  sees = (name: string) =>
    this.find(`//*[text()="${name}" or @aria-label="${name}" or @title="${name}"]`);

  /** Unlike Playwright, WebDriver does not wait for the guard against double taps to go. */
  async tap(name: string) {
    await this.find('//body[not(.//*[@class="shield"])]');
    await this.command("WebDriver:ElementClick", { id: await this.sees(name) });
  }

  async type(text: string) {
    await this.command("WebDriver:ElementSendKeys", { id: await this.find("//input"), text });
  }

  /** Answers the browser's own question. */
  async allowNotifications() {
    const script = `const prompt = PopupNotifications.getNotification("web-notifications");
      prompt?.mainAction.callback({});
      prompt?.remove();
      return Boolean(prompt)`;
    await expect.poll(() => this.inBrowser(script)).toBe(true);
  }

  /** The title and text of each notification that is on the screen. */
  notifications = (): Promise<string[]> =>
    this.inBrowser(`return ${ALERTS}.map(({ document }) =>
      document.getElementById("alertTitleLabel")?.value + ": " + document.getElementById("alertTextLabel")?.textContent)`);

  tapNotification = () =>
    this.inBrowser(`${ALERTS}[0].document.getElementById("alertBox").click()`);

  /** Runs a script in the browser's own window. */
  private async inBrowser(script: string) {
    await this.command("Marionette:SetContext", { value: "chrome" });
    const { value } = await this.command("WebDriver:ExecuteScript", { script, args: [] });
    await this.command("Marionette:SetContext", { value: "content" });
    return value;
  }

  private async command(name: string, parameters = {}) {
    const json = JSON.stringify([0, 1, name, parameters]);
    this.socket.write(`${Buffer.byteLength(json)}:${json}`);
    const [, , error, result] = await this.receive();
    if (error) throw new Error(`${name}: ${error.message}`);
    return result;
  }

  /** A message is its length, a colon and JSON. Only one is ever on its way. */
  private receive() {
    return new Promise<any>((resolve, reject) => {
      let bytes = Buffer.alloc(0);
      const fail = () => reject(new Error("Firefox has gone"));
      const take = (chunk: Buffer) => {
        bytes = Buffer.concat([bytes, chunk]);
        const start = bytes.indexOf(":") + 1;
        if (start === 0 || bytes.length < start + parseInt(String(bytes))) return;
        this.socket.off("data", take).off("close", fail);
        resolve(JSON.parse(String(bytes.subarray(start))));
      };
      this.socket.on("data", take).on("close", fail);
    });
  }
}
