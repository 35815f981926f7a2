// The worker that holds the keys. Of all this browser's tabs, only the one with the lock runs it.

import init from "../../core/core";
import coreUrl from "../../core/core_bg.wasm?url";
import { DEVICE_LOCK, type News, type Order, type Standing, type Start } from "../model";
import { Driver } from "./driver";
import { checkFitness, StorageRefused, Unfit } from "./fitness";
import { keepReserve, releaseReserve } from "./reserve";
import { Displaced } from "./seeds";
import { Store } from "./store";
import { Vault } from "./vault";

/** A tab that is being reloaded lets go within this. */
const PATIENCE_MS = 1000;

let driver: Driver | undefined;

const tell = (news: News[]) => postMessage(news);
const stand = (standing: Standing) => tell([{ news: "standing", standing }]);

onmessage = ({ data: order }: MessageEvent<Order>) => {
  if (order.order === "start") void start(order.how, order.hadDevice);
  else driver?.obey(order);
};

/** The compiled module is kept for the verifiers. */
async function load() {
  const module = await WebAssembly.compileStreaming(fetch(coreUrl)).catch(async () =>
    // A host may give the file another type, which only streaming minds.
    WebAssembly.compile(await (await fetch(coreUrl)).arrayBuffer()),
  );
  await init({ module_or_path: module });
  return module;
}

async function start(how: Start, hadDevice: boolean) {
  try {
    // On a full disk, even the check of fitness needs this room.
    if (how === "erase" || how === "offline") await releaseReserve();
    await checkFitness();
    const waiting = setTimeout(() => stand({ is: "elsewhere" }), PATIENCE_MS);
    const loading = load();
    await navigator.locks.request(DEVICE_LOCK, { steal: how !== "wait" }, async () => {
      clearTimeout(waiting);
      const store = new Store(await Vault.open(how === "erase"));
      const [saved, module] = await Promise.all([store.load(), loading]);
      // Nothing is received without the reserve, or that would take its room.
      if (how !== "offline") await keepReserve().catch((error) => saved && Promise.reject(error));
      driver = new Driver(store, tell, how === "offline", module);
      return driver.run(saved);
    });
  } catch (error) {
    const { name, message } = error as Error;
    // A stolen lock and an aborted transaction have one name, but only the first leaves a holder.
    const taken = async () =>
      (await navigator.locks.query()).held?.some((it) => it.name === DEVICE_LOCK);
    const displaced = error instanceof Displaced || (name === "AbortError" && (await taken()));
    // Chromium gives the second for a long value that its disk has no room for.
    const full = name === "QuotaExceededError" || /write blobs \(IOError\)/.test(message);
    // Firefox starts so on a full disk. Opening offline is not offered then, as it may delete the site
    // (journal/bugs/wf16-an-evicted-device-was-said-to-be-kept.md).
    const mayBeFull = name === "NotFoundError" || (error instanceof StorageRefused && hadDevice);
    const why = full
      ? "this device is out of room, so free some"
      : mayBeFull
        ? "its storage failed. If this device is out of room, free some"
        : message || name;
    if (error instanceof Unfit && !mayBeFull) stand({ is: "unfit", advice: message });
    else stand(displaced ? { is: "elsewhere" } : { is: "broken", why, full });
    close();
  }
}
