// A double tap acts once. The first tap often moves something else under the finger, such as the next
// row's button, so the guard belongs to the spot that was tapped and not to any one control.

/** The longest gap in a double tap, as systems reckon it. */
export const DOUBLE_TAP_MS = 500;

/** What acts when it is tapped. A dialog is tapped only on its backdrop. */
const CONTROLS = "button, a, label.item:not(:has(select))";

/** Covers the spot at which a control was tapped, for that long or until the user types. */
export function absorbSecondTaps() {
  const shield = Object.assign(document.createElement("div"), { className: "shield" });
  let timer: number | undefined;
  // Only the top dialog takes taps, so the shield moves as dialogs open and close.
  const raise = () => {
    const top = [...document.querySelectorAll("dialog[open]")].at(-1) ?? document.body;
    if (shield.parentElement !== top) top.append(shield);
  };
  const dialogs = new MutationObserver(raise);
  const uncover = () => (dialogs.disconnect(), shield.remove());
  const cover = ({ target, detail, clientX, clientY }: MouseEvent) => {
    const isControl = target instanceof HTMLDialogElement || (target as Element).closest(CONTROLS);
    // A click from the keyboard or from a script has no spot.
    if (detail === 0 || !isControl) return;
    Object.assign(shield.style, { left: `${clientX}px`, top: `${clientY}px` });
    raise();
    dialogs.observe(document.body, { childList: true, subtree: true, attributeFilter: ["open"] });
    clearTimeout(timer);
    timer = window.setTimeout(uncover, DOUBLE_TAP_MS);
  };
  addEventListener("click", cover, { capture: true });
  addEventListener("input", (event) => event instanceof InputEvent && uncover(), { capture: true });
  // The focus stays where it is, and so does a phone's keyboard.
  shield.addEventListener("mousedown", (event) => event.preventDefault());
}
