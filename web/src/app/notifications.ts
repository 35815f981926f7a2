// Telling the user of messages while the app is open but they are looking elsewhere, and following
// a tap on any notification. See push.ts for when it is closed.

import { useEffect } from "react";
import { alerts, call, standing, start } from "./device";
import { tellOf } from "./notice";
import { go, isViewing } from "./route";
import { Signal, useSignal } from "./signal";
import { persist } from "./storage";

const asked = () => ("Notification" in window ? Notification.permission : "denied");

export const permission = new Signal(asked());
export const visible = new Signal(!document.hidden);

/** Must follow a tap, or the browser will not ask. */
export async function allowNotifications() {
  permission.set(await Notification.requestPermission());
  if (permission.get() !== "granted") return;
  void persist();
  await call("notify", { wanted: true });
}

/** Takes a group's notifications away when its chat comes into view. */
export function useClearing(group: string) {
  const isVisible = useSignal(visible);
  useEffect(() => void (isVisible && clear(group)), [group, isVisible]);
}

async function clear(tagPrefix: string) {
  if (asked() !== "granted") return;
  const shown = await (await navigator.serviceWorker.ready).getNotifications().catch(() => []);
  shown.filter(({ tag }) => tag.startsWith(tagPrefix)).forEach((it) => it.close());
}

export function startNotifying() {
  document.addEventListener("visibilitychange", () => {
    permission.set(asked());
    visible.set(!document.hidden);
  });
  const watching = navigator.permissions?.query({ name: "notifications" });
  watching?.then(
    (it) => it.addEventListener("change", () => permission.set(asked())),
    console.warn,
  );
  standing.subscribe(() => standing.get().is === "empty" && clear(""));
  alerts.subscribe(async () => {
    const { group, mention } = alerts.get()!;
    if (asked() !== "granted" || (document.hasFocus() && isViewing(group))) return;
    // Phones show a notification only for a service worker.
    await tellOf(await navigator.serviceWorker.ready, { group, mention });
  });
  navigator.serviceWorker?.addEventListener("message", ({ data }) => {
    if (data.open === undefined) return;
    if (standing.get().is === "elsewhere") start("steal");
    go(data.open);
  });
}
