// Keeping the focus somewhere useful, for keyboards and screen readers.

import { type KeyboardEvent, useEffect, useRef } from "react";

export const hasKeyboard = matchMedia("(pointer: fine)").matches;

/** For the heading of a screen that has just replaced another, so that a screen reader follows. */
export function useArrival(when: unknown = true) {
  const heading = useRef<HTMLHeadingElement>(null);
  useEffect(() => void (when && heading.current!.focus()), [when]);
  return { ref: heading, tabIndex: -1 };
}

/** Has the arrow keys step through stops that Tab skips, beginning with the last one in view. */
export function step(event: KeyboardEvent<HTMLElement>, selector: string) {
  const by = { ArrowUp: -1, ArrowDown: 1 }[event.key];
  if (!by || (event.target as Element).closest("dialog")) return;
  const stops = [...event.currentTarget.querySelectorAll<HTMLElement>(selector)];
  const { bottom } = event.currentTarget.getBoundingClientRect();
  const here = stops.findIndex((stop) => stop.parentElement!.contains(event.target as Node));
  const next =
    here < 0 ? stops.findLast((it) => it.getBoundingClientRect().top < bottom) : stops[here + by];
  if (!next) return;
  event.preventDefault();
  next.focus({ preventScroll: true });
  next.scrollIntoView({ block: "nearest" });
}

/**
 * Keeps the keys that belong to an input method from every handler. Safari ends a composition before
 * it reports the key that did so, and only the code 229 gives that away (WebKit bug 165004).
 */
export function leaveKeysToInputMethods() {
  const filter = (event: globalThis.KeyboardEvent) => {
    if (!event.isComposing && event.keyCode !== 229) return;
    event.stopPropagation();
    // The browser itself would submit a form or close a dialog.
    const isCommand = ["Enter", "Escape"].includes(event.key) && !event.isComposing;
    if (isCommand && event.target instanceof HTMLInputElement) event.preventDefault();
  };
  addEventListener("keydown", filter, { capture: true });
}
