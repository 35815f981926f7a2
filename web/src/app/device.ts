// The page's line to the worker. The page holds none of the device's keys, and only the data that it is showing.

import { useEffect, useState, useSyncExternalStore } from "react";
import type {
  Alert,
  Answer,
  Args,
  Calls,
  Drafts,
  News,
  Order,
  Queries,
  Standing,
  Start,
} from "../model";
import type { Place } from "../wal";
import { hadDevice, hasDatabase, LOOK_MS, noteErasure, noteStanding } from "./eviction";
import { log, readLog, restartLog, unlog } from "./logging";
import { Signal } from "./signal";

type Result<Name extends keyof Calls> = ReturnType<Calls[Name]>;

const STOPPED = "the app has stopped";

/** No answer will come. If the call was logged, a later start may take its words from that record. */
export class Stopped extends Error {
  constructor(readonly place?: Place) {
    super(STOPPED);
  }
}

export const alerts = new Signal<Alert | null>(null);
export const standing = new Signal<Standing>({ is: "starting" });
/** As the vault held them when the worker last started. */
export const savedDrafts = new Signal<Drafts>({ draft: {}, intent: {}, tray: {} });
const changes = new Signal(0);
const awaited = new Map<string, (answer: Partial<Answer>) => void>();
let worker: Worker | undefined;
let tickets = 0;

const post = (order: Order) => worker?.postMessage(order);

/** Starts the worker afresh. */
export function start(how: Start = "wait") {
  worker?.terminate();
  if (how === "erase") noteErasure();
  stand({ is: "starting" });
  worker = new Worker(new URL("../worker/main.ts", import.meta.url), { type: "module" });
  worker.onerror = () => stand({ is: "broken", why: "part of the app did not load" });
  worker.onmessage = ({ data }: MessageEvent<News[]>) => {
    for (const news of data) {
      if (news.news === "answer") awaited.get(news.ticket)?.(news);
      if (news.news === "standing") stand(news.standing);
      if (news.news === "drafts") savedDrafts.set(news.drafts);
      if (news.news === "wantsLog") void giveLog(worker);
      if (news.news === "newLog") restartLog(news.ratchet, news.receipts);
      if (news.news === "message") alerts.set(news);
    }
    if (data.some(({ news }) => news === "changed")) changes.set(changes.get() + 1);
  };
  post({ order: "start", how, hadDevice: hadDevice() });
}

async function giveLog(asker?: Worker) {
  const records = await readLog();
  if (asker === worker) post({ order: "log", records });
}

function stand(now: Standing) {
  if (now.is !== "running") awaited.forEach((end) => end({ error: STOPPED }));
  noteStanding(now);
  standing.set(now);
}

// If Chromium evicts the site while the worker has a file open, the worker hangs and reports nothing.
setInterval(async () => {
  const watched = worker;
  if (document.hidden || standing.get().is !== "running") return;
  if ((await hasDatabase().catch(() => true)) || worker !== watched) return;
  worker?.terminate();
  stand({ is: "broken", why: "its storage has gone" });
}, LOOK_MS);

for (const event of ["online", "offline"]) {
  addEventListener(event, () => post({ order: "network" }));
}
document.addEventListener("visibilitychange", () => {
  if (!document.hidden) post({ order: "shown" });
});

export function call<Name extends keyof Calls>(name: Name, args: Args<Name>) {
  // No worker would ever answer.
  if (!["running", "empty"].includes(standing.get().is)) {
    return Promise.reject<Result<Name>>(new Stopped());
  }
  const [ticket, place] = [String(++tickets), log(name, args)];
  const logged = place?.number;
  post({ order: "call", ticket, name, args, logged });
  return new Promise<Result<Name>>((resolve, reject) => {
    awaited.set(ticket, ({ value, error }) => {
      awaited.delete(ticket);
      if (error === STOPPED) return reject(new Stopped(place));
      if (logged !== undefined) unlog(logged);
      if (error === undefined) resolve(value as Result<Name>);
      else reject(new Error(error));
    });
  });
}

export const useStanding = () => useSyncExternalStore(standing.subscribe, standing.get);

/**
 * The latest answer to a query, which is asked again whenever the device changes. A costly one
 * gives `again`, and is asked again only when that changes.
 */
export function useQuery<Name extends keyof Queries>(
  name: Name,
  args: Args<Name>,
  again?: unknown,
) {
  const [result, setResult] = useState<Result<Name>>();
  useEffect(() => {
    let [wanted, asking, stale] = [true, false, false];
    const ask = async () => {
      stale = asking;
      if (asking) return;
      asking = true;
      // What was shown stays if this fails, which the standing or the connection then explains.
      await call(name, args).then((it) => wanted && setResult(it), console.warn);
      asking = false;
      if (stale && wanted) void ask();
    };
    void ask();
    const unsubscribe = again !== undefined ? null : changes.subscribe(ask);
    return () => {
      wanted = false;
      unsubscribe?.();
    };
  }, [name, JSON.stringify(args), again]);
  return result;
}
