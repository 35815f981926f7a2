import { useSyncExternalStore } from "react";
import { Signal } from "../app/signal";
import { sentence } from "../app/words";

const SHOWN_MS = 6000;
const current = new Signal("");
let timer: number | undefined;

export function toast(text: string) {
  current.set(text);
  clearTimeout(timer);
  timer = window.setTimeout(() => current.set(""), SHOWN_MS);
}

/** Hides this one, if it is still on show. */
export function takeBack(text: string) {
  if (current.get() === text) current.set("");
}

/** Whether a command was taken. If not, the user is told why. */
export function attempt(command: Promise<unknown>): Promise<boolean> {
  const explain = (error: Error) => (toast(sentence(error.message)), false);
  return command.then(() => true, explain);
}

/** Only a popover shows above an open dialog. */
const raise = (toast: HTMLElement | null) => toast?.showPopover?.();

export function Toasts() {
  const text = useSyncExternalStore(current.subscribe, current.get);
  return (
    <div role="status">
      {text && (
        <p key={text} className="toast" popover="manual" ref={raise}>
          {text}
        </p>
      )}
    </div>
  );
}
