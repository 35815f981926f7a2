// What a notification says, and when it alerts. The page and the service worker both go by this.

/** One of a burst, or a message that the page and a push both tell of, alerts only once. */
const BURST_MS = 3000;

interface News {
  /** Absent if a push could not be read. */
  group?: string;
  mention?: boolean;
  record?: number;
}

export function notify(worker: ServiceWorkerRegistration, options: NotificationOptions) {
  return worker.showNotification("Hawser", { ...options, icon: "icon.png" });
}

export async function tellOf(worker: ServiceWorkerRegistration, news: News) {
  const { group = "unknown", mention, record } = news;
  // A browser keeps a notification in the clear for as long as it likes, so it names nothing.
  const body = mention ? "You were mentioned" : "You have a new message";
  // A notification replaces one with the same tag, and a mention must outlast later messages.
  // The relays tag their pushes alike, for browsers that show those by themselves.
  const tag = mention ? `${group}/mention` : group;
  const [standing] = await worker.getNotifications({ tag }).catch(() => []);
  const lastMs: number = standing?.data?.alertedMs ?? 0;
  // Without this, one that replaces another is silent.
  const renotify = Math.abs(Date.now() - lastMs) >= BURST_MS;
  const options = {
    body,
    tag,
    renotify,
    data: { record, alertedMs: renotify ? Date.now() : lastMs },
  };
  await notify(worker, options);
}
