// Asking the browser to keep the device. Until it agrees, it may delete everything to make room.

import { useSyncExternalStore } from "react";
import { standing } from "./device";
import { Signal } from "./signal";

const { standalone } = navigator as { standalone?: boolean };

/**
 * Whether this is Safari, or any browser on iOS, and not the installed app. Those delete a site's
 * storage after seven days of use without a visit. An installed app is spared, but has storage of its
 * own, so a device that joins here cannot move there.
 */
export const isSafariTab =
  !standalone && (standalone === false || /iPhone|iPad/.test(navigator.userAgent));

const evictable = new Signal(false);

export const useEvictable = () => useSyncExternalStore(evictable.subscribe, evictable.get);

/** Whether the browser has agreed. It may ask its user first, who need never answer. */
export async function persist(): Promise<boolean> {
  const note = (kept: unknown) => (evictable.set(!kept), Boolean(kept));
  const refused = () => false;
  return (
    note(await navigator.storage.persisted?.().catch(refused)) ||
    note(await navigator.storage.persist?.().catch(refused))
  );
}

/** Chromium refuses at a first visit, and agrees once the app is installed or may notify. */
export function startPersisting() {
  const ask = () => void (standing.get().is === "running" && persist());
  standing.subscribe(ask);
  addEventListener("appinstalled", ask);
  const notifying = navigator.permissions?.query({ name: "notifications" });
  notifying?.then((status) => status.addEventListener("change", ask), console.warn);
}
