// Three real relays, and members who use the command line.

import { type ChildProcess, execFile, spawn } from "node:child_process";
import { once } from "node:events";
import {
  appendFileSync,
  mkdirSync,
  mkdtempSync,
  openSync,
  readFileSync,
  rmSync,
  symlinkSync,
  writeFileSync,
} from "node:fs";
import { createServer, type Server } from "node:net";
import { tmpdir } from "node:os";
import { resolve } from "node:path";
import { promisify } from "node:util";
import { expect } from "@playwright/test";

export const HAWSER = process.env.HAWSER ?? resolve("../target/debug/hawser");
export const RELAYS = ["east", "west", "south"];

/** The passcode of each link that an operator has made. */
export const passcodes = new Map<string, string>();

export class Harbor {
  readonly dir = mkdtempSync(`${tmpdir()}/hawser-web-`);
  /** A folder on the file system that the relays' data is on. */
  disk = this.dir;
  private relays = new Map<string, ChildProcess>();
  private holder?: ChildProcess;

  private constructor(
    readonly port: number,
    private claim: Server,
  ) {}

  /** `web` is more for each relay's `[web]` table. With `volume`, nothing else shares their disk. */
  static async start({ host = "127.0.0.1", web = "plain = true", volume = false } = {}) {
    const harbor = new Harbor(...(await claimPorts()));
    const nodes = RELAYS.map((name, n) => `--node=${name},${name},${host}:${harbor.port + 3 * n}`);
    await harbor.run(["init", `${harbor.dir}/harbor`, "--name=Harborline", ...nodes]);
    if (volume) await harbor.mount();
    for (const name of RELAYS) {
      appendFileSync(harbor.config(name), `[web]\nroot = "${resolve("dist")}"\n${web}\n`);
      appendFileSync(harbor.config(name), "[disk]\nreserve_mib = 64\n");
      harbor.launch(name);
    }
    for (const name of RELAYS) await harbor.ready(name);
    return harbor;
  }

  /** Puts the relays' data on a tmpfs in a user namespace, unless this system forbids those. */
  private async mount() {
    const point = `${this.dir}/volume`;
    mkdirSync(point);
    const script = 'mount -t tmpfs -o size=4g,nr_inodes=1m tmpfs "$0" && echo mounted && exec cat';
    const holder = spawn("unshare", ["--map-root-user", "--mount", "sh", "-c", script, point]);
    const ending = once(holder, "close").catch(() => {});
    if (!(await Promise.race([once(holder.stdout, "data"), ending.then(() => null)]))) return;
    [this.holder, this.disk] = [holder, `/proc/${holder.pid}/root${point}`];
    for (const name of RELAYS) {
      mkdirSync(`${this.disk}/${name}`);
      symlinkSync(`${this.disk}/${name}`, `${this.dir}/harbor/nodes/${name}/data`);
    }
  }

  launch(name: string) {
    const log = openSync(`${this.dir}/${name}.log`, "a");
    const relay = spawn(HAWSER, ["relay", "--config", this.config(name)], { stdio: [0, log, log] });
    this.relays.set(name, relay);
  }

  async ready(name: string) {
    const url = `http://127.0.0.1:${this.port + 3 * RELAYS.indexOf(name) + 2}/readyz`;
    await expect.poll(() => fetch(url).then((it) => it.ok, String)).toBe(true);
  }

  async kill(name: string) {
    const relay = this.relays.get(name)!;
    if (relay.kill("SIGKILL")) await once(relay, "exit");
  }

  /** Hangs every relay with its connections open, or wakes it. */
  signal(signal: "SIGSTOP" | "SIGCONT") {
    this.relays.forEach((relay) => relay.kill(signal));
  }

  /** Restarts each relay in turn, with this much of its disk kept from messages. */
  reserve(mib: number) {
    return this.configure("disk", `reserve_mib = ${Math.round(mib)}`);
  }

  /** Restarts each relay in turn, with this as the last section of its settings. */
  async configure(section: string, settings: string) {
    for (const name of RELAYS) {
      const rest = readFileSync(this.config(name), "utf8").split(`\n[${section}]`)[0];
      writeFileSync(this.config(name), `${rest}\n[${section}]\n${settings}\n`);
      await this.kill(name);
      this.launch(name);
      await this.ready(name);
    }
  }

  async cutPower() {
    await Promise.all(RELAYS.map((name) => this.kill(name)));
    RELAYS.forEach((name) => this.launch(name));
    await Promise.all(RELAYS.map((name) => this.ready(name)));
  }

  /** Makes a backup, loses every disk, and restores it. */
  async restore({ afterBackup = async () => {}, whileDown = async () => {} } = {}) {
    await this.run(["admin", "backup", `${this.dir}/backup`]);
    await afterBackup();
    for (const name of RELAYS) await this.kill(name);
    await whileDown();
    for (const name of RELAYS) {
      const folder = `${this.dir}/harbor/nodes/${name}`;
      rmSync(`${folder}/data`, { recursive: true });
      for (const file of ["may-found", "await-restore"]) writeFileSync(`${folder}/${file}`, "");
      this.launch(name);
    }
    await this.run(["admin", "wait"]);
    await this.run(["admin", "restore", `${this.dir}/backup`]);
  }

  async stop() {
    await Promise.all(RELAYS.map((name) => this.kill(name)));
    this.holder?.kill();
    this.claim.close();
    rmSync(this.dir, { recursive: true });
  }

  /** A link that opens the app with an invitation. */
  async invite(person: string, app = `http://127.0.0.1:${this.port}/`, ...flags: string[]) {
    const printed = await this.run(["invite", person, "--app", app, ...flags]);
    const [link, passcode] = printed.trim().split("\nPasscode: ");
    passcodes.set(link, passcode);
    return link;
  }

  /** Enrols a member, and returns their command line. It yields what `--json` prints. */
  async member(person: string) {
    const as = async (args: string[], input = ""): Promise<any[]> => {
      const run = (args: string[]) =>
        this.run(["--home", `${this.dir}/${person}`, "--json", ...args], input);
      // A name picks no request, so this person gives the id when told to.
      const output = await run(args).catch((error) => {
        const id = /If you mean that one, .*use its id: (\w+)/.exec(error.stderr)?.[1];
        if (!id) throw error;
        return run([args[0], id, ...args.slice(2)]);
      });
      return output
        .split("\n")
        .filter(Boolean)
        .map((line) => JSON.parse(line));
    };
    await as(["enrol", (await this.run(["invite", person])).trim()]);
    return as;
  }

  private config(name: string) {
    return `${this.dir}/harbor/nodes/${name}/relay.toml`;
  }

  async run(args: string[], input = "") {
    const env = {
      HAWSER_FEDERATION: `${this.dir}/harbor`,
      HAWSER_KEY_FILE: `${this.dir}/key`,
      HAWSER_TIMEOUT: "90s",
    };
    const running = promisify(execFile)(HAWSER, args, { env, maxBuffer: 1 << 28 });
    if (input) running.child.stdin!.end(input);
    return (await running).stdout;
  }
}

/**
 * The first of nine free ports, above any that browsers bar, and below those handed out. The tenth
 * is held open, so that no other test takes them while their relays are down.
 */
async function claimPorts(): Promise<[number, Server]> {
  const listen = (port: number) =>
    new Promise<Server | null>((answer) => {
      const server = createServer().on("error", () => answer(null));
      server.listen(port, () => answer(server));
    });
  for (;;) {
    const first = 10_100 + 10 * Math.floor(Math.random() * 890);
    const claim = await listen(first + 9);
    if (!claim) continue;
    const tried = await Promise.all(Array.from({ length: 9 }, (_, n) => listen(first + n)));
    await Promise.all(tried.map((server) => server && once(server.close(), "close")));
    if (tried.every(Boolean)) return [first, claim];
    claim.close();
  }
}
