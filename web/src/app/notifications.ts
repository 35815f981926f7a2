// Telling the user of messages while the app is open but they are looking elsewhere.

import { alerts } from "./device";
import { go, isViewing } from "./route";

export const permission = () => ("Notification" in window ? Notification.permission : "denied");

export function startNotifying() {
  alerts.subscribe(async () => {
    const { group, name, from, text } = alerts.get()!;
    if (permission() !== "granted" || (document.hasFocus() && isViewing(group))) return;
    // Phones show a notification only for a service worker.
    const worker = await navigator.serviceWorker.ready;
    await worker.showNotification(name, { body: `${from}: ${text}`, tag: group, icon: "icon.png" });
  });
  navigator.serviceWorker?.addEventListener("message", ({ data }) => go(`group/${data.open}`));
}
