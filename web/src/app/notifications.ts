// Telling the user of messages while the app is open but they are looking elsewhere.

import { alerts } from "./device";
import { go, isViewing } from "./route";

export const permission = () => ("Notification" in window ? Notification.permission : "denied");

export function startNotifying() {
  alerts.subscribe(async () => {
    const { group, mention } = alerts.get()!;
    if (permission() !== "granted" || (document.hasFocus() && isViewing(group))) return;
    // Phones show a notification only for a service worker.
    const worker = await navigator.serviceWorker.ready;
    // A browser keeps a notification in the clear for as long as it likes, so it names nothing.
    const body = mention ? "You were mentioned" : "You have a new message";
    // A notification replaces one with the same tag, and a mention must outlast later messages.
    const tag = mention ? `${group}/mention` : group;
    await worker.showNotification("Hawser", { body, tag, icon: "icon.png" });
  });
  navigator.serviceWorker?.addEventListener("message", ({ data }) =>
    go(`group/${data.open.split("/")[0]}`),
  );
}
