// Runs the device: gives it what has arrived, saves what it changed, and only then acts for it.
//
// All that arrives during one transaction goes into the next, so a busy device syncs no more often
// than an idle one. If anything fails, the device is dropped, and what is on disk is still whole.

import { Core, describe } from "../../core/core";
import type { Answer, Args, DraftPart, News, Order } from "../model";
import type { Sealed } from "../wal";
import { type Action, Links } from "./links";
import { replay } from "./replay";
import { Displaced } from "./seeds";
import type { Batch, Saved, Store } from "./store";
import { type Job, Verifiers } from "./verifiers";

/** The longest that a run of frames goes unsaved, and so the gap between signs of progress. */
const ROUND_MS = 150;
/** How many segments of history a save may wait for. The rest of its work is left to the next. */
const ROUND_SEGMENTS = 32;
/**
 * A clock that should not jump, but must count the time for which a phone has slept. It stays ahead
 * once the wall clock has been, so the history, whose messages disappear, goes by `Date.now()`.
 */
let offset = Date.now() - performance.now();
function now(): number {
  if (Date.now() - performance.now() > offset + 2000) offset = Date.now() - performance.now();
  return Math.floor(offset + performance.now());
}

const seed = () => crypto.getRandomValues(new Uint8Array(32));

type Call = Extract<Order, { order: "call" }>;

const JOB_STARTS = ["beginBackup", "beginRestore", "beginExport"];
const isSearch = (order: Order) => order.order === "call" && order.name === "search";
const hasWords = (order: Order) => order.order === "call" && order.logged !== undefined;

/** Why a call failed, if the device can go on. After a panic, nothing in memory can be trusted. */
function explain(error: unknown): string {
  if (error instanceof WebAssembly.RuntimeError || error instanceof Displaced) throw error;
  return (error as Error).message || (error as Error).name;
}

export class Driver {
  private core: Core | null = null;
  private orders: Order[] = [];
  private verifiers: Verifiers;
  private links = new Links((link, frame) => {
    if (frame === "part") this.core?.push_activity(link);
    else if (frame) this.core?.push_frame(link, frame);
    else this.core?.push_closed(link);
    this.wake();
  });
  /** The page's tickets, by those that the core gave for answers from the relay. */
  private awaited = new Map<string, string[]>();
  /** The search that has more to read. */
  private search: Call | null = null;
  /** The number that the page gave the backup, restore or export that is under way. */
  private job: number | null = null;
  /** The file that is being restored. */
  private backup = new Blob();
  private wake = () => {};
  private takeLog = (_: Sealed[]) => {};

  constructor(
    private store: Store,
    private tell: (news: News[]) => void,
    /** Whether it stays off the network, so that the user can make room. */
    private offline: boolean,
    module: WebAssembly.Module,
  ) {
    this.verifiers = new Verifiers(module, (id, output) => {
      this.core?.handle_verified(id, output);
      this.wake();
    });
  }

  obey(order: Order) {
    if (order.order === "log") return this.takeLog(order.records);
    this.orders.push(order);
    this.wake();
  }

  /** Ends only by failing. */
  async run(saved: Saved | null): Promise<never> {
    const news: News[] = [];
    let taken;
    if (saved) {
      this.core = Core.load(saved.keys, saved.values, saved.notes, seed(), now());
      const outline = await this.store.outline();
      if (outline) this.core.restore(...outline);
      taken = await this.recoverWords();
      this.reconnect();
      saved = null;
    }
    const receipts = await this.store.stageReceipts(taken?.savedBefore, taken?.replayed);
    news.push({ news: "newLog", ratchet: this.store.stageRatchet(), receipts });
    await this.save(news);
    this.tell([...news, this.standing(), { news: "drafts", drafts: await this.store.drafts() }]);
    try {
      for (;;) {
        await this.turn();
        await this.rest();
      }
    } finally {
      this.links.closeAll();
      this.verifiers.stop();
    }
  }

  /** Takes what the last page logged and its worker never saved. */
  private async recoverWords() {
    const records = await new Promise<Sealed[]>((take) => {
      this.takeLog = take;
      this.tell([{ news: "wantsLog" }]);
    });
    return replay(records, this.store, (name, args) =>
      this.call({ order: "call", ticket: "", name, args }),
    );
  }

  private async turn() {
    const news: News[] = [];
    const key = this.core?.poll_read();
    if (key) this.core?.handle_read(key, await this.store.value(key), now());
    await this.listen();
    await this.save(news);
    const orders = [...(this.search ? [this.search] : []), ...this.orders.splice(0)];
    const search = orders.findLast(isSearch);
    this.search = null;
    for (const order of orders) {
      if (order.order === "call" && isSearch(order) && order !== search) {
        news.push({
          news: "answer",
          ticket: order.ticket,
          error: "a later search has replaced it",
        });
        continue;
      }
      // A draft is saved by itself, so that one for which there is no room fails alone.
      if (order.order === "call" && order.name === "draft") await this.save(news);
      if (order.order === "call") news.push(...(await this.call(order)));
      if (order.order === "network") this.reconnect();
      if (order.order === "shown") this.core?.expect_news(now());
    }
    await this.save(news);
    if (news.length > 0) this.tell(news);
  }

  private async listen() {
    const { core } = this;
    if (!core) return;
    for (const began = performance.now(); !core.is_behind();) {
      for (let job; (job = core.poll_job());) this.verifiers.start(job as Job);
      if (performance.now() - began > ROUND_MS || this.orders.some(hasWords)) break;
      if (core.deliver(now())) continue;
      // A save costs as much as a thousand messages, so it waits for those that are being verified.
      if (!core.has_arrivals()) break;
      await this.sleep(ROUND_MS);
    }
    // What has come and is still unread must not look like silence.
    if (!core.has_arrivals() && this.slackMs() <= 0) core.handle_timeout(now());
  }

  private async save(news: News[]) {
    const core = this.core;
    if (!core) return;
    core.reseed(seed());
    for (let allowed = ROUND_SEGMENTS; ;) {
      const missing = core.prepare(Date.now(), now(), this.store.copies());
      if (missing.length > 0 && allowed > 0) {
        allowed -= missing.length;
        await this.supply(core, [...missing]);
        continue;
      }
      const batch = core.poll_batch();
      if (!batch) break;
      await this.store.save(batch as Batch);
      core.handle_saved();
      news.push({ news: "changed" });
    }
    await this.store.saveStaged();
    for (let action; (action = core.poll_action());) this.links.act(action as Action);
    for (const item of JSON.parse(core.poll_news()) as News[]) {
      if (item.news === "answer") news.push(...this.forward(item));
      else if (item.news === "rejected")
        news.push(...this.failAwaited(item.why), { news: "changed" });
      else news.push(item);
    }
  }

  private async supply(core: Core, ids: number[]) {
    const segments = await Promise.all(ids.map((id) => this.store.segment(id)));
    ids.forEach((id, index) => core.supply(id, segments[index], Date.now()));
  }

  private forward(answer: Answer): Answer[] {
    const tickets = this.awaited.get(answer.ticket) ?? [];
    this.awaited.delete(answer.ticket);
    return tickets.map((ticket) => ({ ...answer, ticket }));
  }

  /** No relay will answer what has been asked. */
  private failAwaited(error: string): Answer[] {
    const tickets = [...this.awaited.keys()];
    return tickets.flatMap((ticket) => this.forward({ news: "answer", ticket, error }));
  }

  private async call(order: Call): Promise<News[]> {
    const { ticket, name, args, logged } = order;
    const done: Answer = { news: "answer", ticket };
    const endRecord = () => logged !== undefined && this.store.stageRatchet(logged);
    if (name === "copy") {
      const { position } = args as Args<"copy">;
      this.core?.handle_copy_taken(position);
      if (this.store.takeFailure(position))
        return [{ ...done, error: "this device has no room for it" }];
      return [{ ...done, value: await this.store.file(position) }];
    }
    try {
      const { code, passcode, region } = args as Args<"enrol">;
      if (name === "describe") return [{ ...done, value: JSON.parse(describe(code)) }];
      if (name === "enrol" && !this.core) {
        this.core = Core.enrol(code, passcode, region, seed(), now());
        this.reconnect();
        return [done, this.standing()];
      }
      if (!this.core) throw new Error("this browser has not joined yet");
      if (name === "draft") {
        const { part, key, value } = args as Args<"draft">;
        this.store.stageDraft(part, key, value);
        endRecord();
        await this.store.saveStaged();
        return [done];
      }
      const core = this.core;
      if (name === "sendFiles") {
        const value = await this.sendFiles(core, args as Args<"sendFiles">);
        endRecord();
        return [{ ...done, value }];
      }
      const { job } = args as Partial<Args<"step">>;
      if (JOB_STARTS.includes(name)) this.job = job!;
      else if (job !== undefined && job !== this.job) throw new Error("that was interrupted");
      if (name === "beginBackup") {
        core.begin_backup((args as Args<"beginBackup">).passphrase, seed());
        return [done];
      }
      if (name === "beginRestore") {
        const { file, passphrase } = args as Args<"beginRestore">;
        core.begin_restore(file.size, passphrase);
        this.backup = file;
        return [done];
      }
      if (name === "step") await this.readBackup(core);
      if (name === "step") await this.supplyCopy(core);
      if (name === "takeMade") return [{ ...done, value: core.take_made() }];
      const ask = () => core.call(JSON.stringify({ [name]: args }), now());
      // A search may read all of history, so everything else gets turns meanwhile.
      const value = await this.answer(core, ask, name === "search" ? 1 : Infinity);
      if (value?.missing) return ((this.search = order), []);
      if (name === "send") this.dropSent(args as Args<"send">, "draft", "intent");
      if (name === "edit") this.dropSent(args as Args<"edit">, "intent");
      endRecord();
      if (!value?.ticket) return [{ ...done, value }];
      this.awaited.set(value.ticket, [...(this.awaited.get(value.ticket) ?? []), ticket]);
      return [];
    } catch (error) {
      const refusal = { ...done, error: explain(error) };
      if (logged === undefined) return [refusal];
      // A later save ends its record too, so the page must hear of this whatever becomes of the round.
      return (this.tell([refusal]), []);
    }
  }

  private async readBackup(core: Core) {
    const range = core.poll_backup_read();
    if (!range) return;
    const part = this.backup.slice(range[0], range[1]);
    core.handle_backup_read(new Uint8Array(await part.arrayBuffer()));
  }

  private async supplyCopy(core: Core) {
    const position = core.poll_backup_copy();
    const file = position === undefined ? null : await this.store.file(position);
    if (file) core.handle_backup_copy(file);
  }

  /** Asks again as the segments that are missing are supplied, at most so often. */
  private async answer(core: Core, ask: () => string, reads = Infinity) {
    let value = JSON.parse(ask());
    for (; value?.missing && reads > 0; reads--) {
      await this.supply(core, value.missing);
      value = JSON.parse(ask());
    }
    return value;
  }

  /** They are read here, in their turn, so that nothing which the user does next overtakes them. */
  private async sendFiles(core: Core, { files, ...words }: Args<"sendFiles">) {
    const bytes = files.reduce((sum, it) => sum + it.content.size, 0);
    core.call(JSON.stringify({ checkRoom: { bytes } }), now());
    for (const [taken, { key, content, thumbnail, ...file }] of files.entries()) {
      try {
        const about = JSON.stringify({
          ...(taken ? { group: words.group, text: "" } : words),
          ...file,
        });
        const [whole, small] = [
          new Uint8Array(await content.arrayBuffer()),
          thumbnail ?? new Uint8Array(),
        ];
        await this.answer(core, () => core.send_file(about, whole, small, now()));
      } catch (error) {
        if (taken === 0) throw error;
        return { taken, error: explain(error) };
      }
      if (taken === 0) this.dropSent(words, "draft", "intent");
      if (key) this.store.stageDraft("tray", key, null);
    }
    return { taken: files.length };
  }

  private dropSent({ group, replaces }: Args<"send">, ...parts: DraftPart[]) {
    if (replaces === undefined) parts.forEach((part) => this.store.stageDraft(part, group, null));
  }

  private async rest() {
    if (this.orders.length > 0 || this.search) return;
    const hasWork = this.core?.can_deliver() || this.core?.poll_read();
    await this.sleep(hasWork ? 0 : Math.min(this.slackMs(), 60_000));
  }

  /** Anything that happens ends this early. */
  private async sleep(waitMs: number) {
    let timer;
    await new Promise<void>((wake) => {
      this.wake = wake;
      timer = setTimeout(wake, waitMs);
    });
    clearTimeout(timer);
  }

  /**
   * A browser's word that it is offline is only a hint, and is wrong on some VPNs. So any change of
   * network starts a new search for a relay, and none ends the search.
   */
  private reconnect() {
    if (!this.offline) this.core?.reconnect(now());
  }

  private slackMs(): number {
    const historyMs = (this.core?.poll_history_timeout() ?? Infinity) - Date.now();
    return Math.min(historyMs, (this.core?.poll_timeout() ?? Infinity) - now());
  }

  private standing(): News {
    return {
      news: "standing",
      standing: this.core ? { is: "running", offline: this.offline } : { is: "empty" },
    };
  }
}
