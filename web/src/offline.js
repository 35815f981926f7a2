// The service worker. It keeps one build of the app whole, so that it opens with no network, and
// shows pushes. It cannot run the device, and so reads no message. The build puts `BUILD` above this.

import { notify, tellOf } from "./app/notice";

const CACHE = `hawser-${BUILD.version}`;
const GROUP = /^[0-9a-f]{32}$/;

addEventListener("install", (event) => {
  const files = BUILD.files.map((file) => (file === "index.html" ? "./" : file));
  // An asset's name has its hash in it, so a copy that the page has just fetched will do.
  const freshness = (file) => (file.startsWith("assets/") ? "force-cache" : "no-cache");
  const requests = files.map((file) => new Request(file, { cache: freshness(file) }));
  const fill = async () => {
    const cache = await caches.open(CACHE);
    await cache.addAll(requests);
    // A host may still have the last build's page. Failing has the browser try again later.
    const page = await (await cache.match("./")).text();
    const named = page.match(/(?<="\.\/)assets\/[^"]+/g) ?? [];
    if (named.length === 0 || !named.every((file) => BUILD.files.includes(file))) {
      throw new Error("the host's page is not this build's");
    }
  };
  event.waitUntil(fill());
});

addEventListener("activate", (event) => {
  const drop = (name) => name.startsWith("hawser-") && name !== CACHE && caches.delete(name);
  // One of these may be a later build's, which will drop the others in its turn.
  const isLatest = () => !registration.installing && !registration.waiting;
  event.waitUntil(caches.keys().then((names) => isLatest() && Promise.all(names.map(drop))));
});

addEventListener("fetch", (event) => {
  const options = { cacheName: CACHE, ignoreSearch: true, ignoreVary: true };
  event.respondWith(caches.match(event.request, options).then((it) => it ?? fetch(event.request)));
});

const findPages = () => clients.matchAll({ type: "window", includeUncontrolled: true });

/** What a push is about. A relay chooses neither the words that are shown nor where a tap leads. */
function parse(push) {
  try {
    const { group, record, mention } = push.json().notification.data;
    if (GROUP.test(group) && Number.isSafeInteger(record)) return { group, record, mention };
  } catch (error) {
    console.warn(error);
  }
  return {};
}

// Every push shows something, or the browser would end the subscription.
addEventListener("push", (event) => event.waitUntil(tellOf(registration, parse(event.data))));

// Only the device can give the relays a new subscription.
addEventListener("pushsubscriptionchange", (event) => {
  const renew = async () => {
    const pages = await findPages();
    pages.forEach((page) => page.postMessage({ renew: true }));
    if (pages.some((page) => page.visibilityState === "visible")) return;
    await notify(registration, { body: "Open Hawser to keep getting notifications", tag: "renew" });
  };
  event.waitUntil(renew());
});

addEventListener("notificationclick", (event) => {
  const { tag, data } = event.notification;
  const [group, mention] = tag.split("/");
  const place = data?.record ? `/record/${data.record}` : mention ? "/mention" : "";
  const path = GROUP.test(group) ? `group/${group}${place}` : "";
  event.notification.close();
  const show = async () => {
    const [page] = await findPages();
    if (!page) return clients.openWindow(`${registration.scope}#/${path}`);
    page.postMessage({ open: path });
    await page.focus();
  };
  event.waitUntil(show());
});
