// The one test of whether the user can see the page. Nothing is marked as read or shown unless so.

import { Signal } from "./signal";

const sheets = new Signal(0);

/** Whether the tab is in front, and no sheet covers it. */
export const isInSight = () => !document.hidden && sheets.get() === 0;

/** Calls back whenever that may have changed. Returns the way to stop. */
export function watchSight(onChange: () => void) {
  const unsubscribe = sheets.subscribe(onChange);
  document.addEventListener("visibilitychange", onChange);
  return () => {
    unsubscribe();
    document.removeEventListener("visibilitychange", onChange);
  };
}

/** Notes that a sheet covers the page. Returns the way to note that it has gone. */
export function coverPage() {
  sheets.set(sheets.get() + 1);
  return () => sheets.set(sheets.get() - 1);
}
