// Keeping the browser's push subscription, and the relays' copy of it, as the user wants them.

import { useEffect } from "react";
import type { Overview, Push } from "../model";
import { call, standing } from "./device";
import { permission, visible } from "./notifications";
import { Signal, useSignal } from "./signal";

/** The least time between replacements of a subscription, as the relays may drop every one. */
const RENEW_MS = 60_000;

/** Why the browser gave no subscription. */
export const pushFailure = new Signal<string | null>(null);
/** The host of its push service, if it gave one. */
export const pushHost = new Signal<string | null>(null);
let renewedMs = -Infinity;
let turn = Promise.resolve();

export const isNotifying = (me: Overview, allowed: NotificationPermission) =>
  allowed === "granted" && me.notifying !== false;

/** Why the relays will not push to this host, as their operator has set them up. */
export function pushObstacle({ lacksKey, hosts, forbidden }: Push, host: string | null) {
  if (lacksKey) return "your operator has not set up push";
  const isListed = hosts.some((it) => `.${host}`.endsWith(`.${it.toLowerCase()}`));
  if (!host || (!forbidden && (hosts.length === 0 || isListed))) return null;
  return `your operator does not allow your browser’s push service, ${host}`;
}

async function reconcile() {
  const { pushManager, scope } = await navigator.serviceWorker.ready;
  if (!pushManager) throw new Error("this browser has no push service");
  let subscription = await pushManager.getSubscription();
  const me = standing.get().is === "empty" ? null : await call("overview", {});
  if (!me || me.revoked || !isNotifying(me, permission.get())) {
    if (me) await call("unsubscribePush", {});
    return void (await subscription?.unsubscribe());
  }
  const { key, status } = me.push;
  pushHost.set(subscription && new URL(subscription.endpoint).hostname);
  if (!key && !subscription && status === "on")
    throw new Error("the browser has ended its subscription");
  if (!key) return;
  if (status === "dropped") {
    if (performance.now() < renewedMs + RENEW_MS) return;
    renewedMs = performance.now();
  }
  const bytes = (buffer: ArrayBuffer | null) => (buffer ? [...new Uint8Array(buffer)] : []);
  if (
    subscription &&
    (status === "dropped" || `${bytes(subscription.options.applicationServerKey)}` !== `${key}`)
  ) {
    await subscription.unsubscribe();
    subscription = null;
  }
  subscription ??= await pushManager.subscribe({
    userVisibleOnly: true,
    applicationServerKey: new Uint8Array(key),
  });
  pushHost.set(new URL(subscription.endpoint).hostname);
  await call("subscribePush", {
    endpoint: subscription.endpoint,
    p256dh: bytes(subscription.getKey("p256dh")),
    auth: bytes(subscription.getKey("auth")),
    appUrl: scope,
  });
}

function reconcileInTurn() {
  turn = turn.then(reconcile).then(
    () => pushFailure.set(null),
    (error) => pushFailure.set(error.message),
  );
}

/** A browser may end a subscription in silence, so it is checked whenever the user comes back. */
export function usePush(me: Overview) {
  const [allowed, awake] = [useSignal(permission), useSignal(visible)];
  const { key, status } = me.push;
  useEffect(() => void call("awake", { awake }).catch(console.warn), [awake]);
  useEffect(reconcileInTurn, [
    isNotifying(me, allowed),
    me.revoked,
    `${key}`,
    status,
    awake,
    me.relay,
  ]);
}

standing.subscribe(() => standing.get().is === "empty" && reconcileInTurn());
navigator.serviceWorker?.addEventListener("message", ({ data }) => data.renew && reconcileInTurn());
