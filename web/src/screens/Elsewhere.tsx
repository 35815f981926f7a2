import { useEffect, useState } from "react";
import { erasures } from "../app/composing";
import { start } from "../app/device";
import { drafts } from "../app/drafts";
import { DEVICE_LOCK } from "../model";
import { Splash } from "../parts/Splash";

/** A browser does not say when a lock is let go, except by handing it over. */
const LOOK_MS = 1000;

/** For a tab that does not hold the device. */
export function Elsewhere() {
  const [isHeld, setIsHeld] = useState(true);
  const [unsaved, setUnsaved] = useState("");
  useEffect(() => {
    const look = async () => {
      const { held } = await navigator.locks.query();
      setIsHeld(Boolean(held?.some((it) => it.name === DEVICE_LOCK)));
    };
    const timer = setInterval(look, LOOK_MS);
    // Words that were being sent come back to their drafts a moment after this screen does.
    const show = () =>
      setUnsaved(
        drafts
          .unsaved()
          .map((it) => it.typed.get())
          .join("\n")
          .trim(),
      );
    const stops = [erasures, ...drafts.all().map((it) => it.typed)].map((it) => it.subscribe(show));
    show();
    return () => (clearInterval(timer), stops.forEach((stop) => stop()));
  }, []);
  return (
    <Splash
      title={isHeld ? "Hawser is open in another tab" : "The other tab has been closed"}
      text="Only one tab can hold your keys at a time."
    >
      {unsaved && (
        <label className="field" role="alert">
          These words may not have been sent. Unless the other tab has had them, they go back in the
          box if you use Hawser here
          <textarea readOnly autoComplete="off" dir="auto" rows={4} value={unsaved} />
        </label>
      )}
      <button className="primary" onClick={() => start("steal")}>
        Use it here
      </button>
    </Splash>
  );
}
