// A double tap acts once. The first tap often moves something else under the finger, such as the next
// row's button, so the guard belongs to the spot that was tapped and not to any one control.

/** The longest gap in a double tap, as systems reckon it. */
export const DOUBLE_TAP_MS = 500;

/** Covers the spot at which a button or a link was tapped, for that long or until the user types. */
export function absorbSecondTaps() {
  const shield = Object.assign(document.createElement("div"), { className: "shield" });
  let timer: number | undefined;
  const cover = ({ target, detail, clientX, clientY }: MouseEvent) => {
    // A click from the keyboard or from a script has no spot.
    const control = detail > 0 && (target as Element).closest("button, a");
    if (!control) return;
    Object.assign(shield.style, { left: `${clientX}px`, top: `${clientY}px` });
    (control.closest("dialog") ?? document.body).append(shield);
    clearTimeout(timer);
    timer = window.setTimeout(() => shield.remove(), DOUBLE_TAP_MS);
  };
  addEventListener("click", cover, { capture: true });
  addEventListener("input", () => shield.remove(), { capture: true });
  // The focus stays where it is, and so does a phone's keyboard.
  shield.addEventListener("mousedown", (event) => event.preventDefault());
}
