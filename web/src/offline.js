// The service worker. It keeps one build of the app whole, so that it opens with no network.
// The build puts `BUILD` above this.

const CACHE = `hawser-${BUILD.version}`;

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

addEventListener("notificationclick", (event) => {
  event.notification.close();
  const show = async () => {
    const [page] = await clients.matchAll({ type: "window", includeUncontrolled: true });
    page?.postMessage({ open: event.notification.tag });
    await page?.focus();
  };
  event.waitUntil(show());
});
