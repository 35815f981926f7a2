import { Signal } from "./signal";

const MINUTE_MS = 60_000;

/** The local date, for whatever says "Today" or "Yesterday". */
export const today = new Signal(new Date().toDateString());

const update = () => today.set(new Date().toDateString());

// One timer for midnight would be late after a sleep, or a change of clock or zone.
(function tick() {
  update();
  setTimeout(tick, MINUTE_MS - (Date.now() % MINUTE_MS));
})();
document.addEventListener("visibilitychange", update);
