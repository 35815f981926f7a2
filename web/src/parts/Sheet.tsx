import { X } from "lucide-react";
import { type ComponentProps, type ReactNode, useEffect, useRef, useState } from "react";
import { createPortal } from "react-dom";
import { coverPage } from "../app/sight";
import { DOUBLE_TAP_MS } from "../app/taps";

const PAUSE_MS = DOUBLE_TAP_MS + 100;
/** The usual gap. A longer wait would be felt, as the page cannot be scrolled meanwhile. */
const CLOSING_MS = 300;

/** Whether the component has been on show for this long. */
function useReady(afterMs: number) {
  const [ready, setReady] = useState(false);
  useEffect(() => {
    const timer = setTimeout(() => setReady(true), afterMs);
    return () => clearTimeout(timer);
  }, []);
  return ready;
}

let shielding: number | undefined;

/** Keeps the second half of a double tap that closed a sheet from whatever was under it. */
function shieldPage() {
  document.body.classList.add("closing");
  clearTimeout(shielding);
  shielding = window.setTimeout(() => document.body.classList.remove("closing"), CLOSING_MS);
}

/**
 * A modal panel: at the foot of a phone's screen, and in the middle of a larger one. The second half
 * of a double tap that opened it neither presses anything in it nor closes it.
 */
export function Sheet(props: {
  title: string;
  className?: string;
  onClose: () => void;
  children: ReactNode;
}) {
  const dialog = useRef<HTMLDialogElement>(null);
  const ready = useReady(DOUBLE_TAP_MS);
  const close = () => dialog.current!.close();
  useEffect(coverPage, []);
  useEffect(() => {
    const opener = document.activeElement as HTMLElement | null;
    dialog.current!.showModal();
    // A dialog gives the focus back if it is closed, but not if it is taken away.
    return () => (opener?.focus({ preventScroll: true }), shieldPage());
  }, []);
  // Elsewhere it would take on the colours of whatever opened it.
  return createPortal(
    <dialog
      ref={dialog}
      className={props.className}
      aria-label={props.title}
      onClose={props.onClose}
      onClick={(event) => ready && event.target === dialog.current && close()}
    >
      <div className={ready ? "sheet" : "sheet opening"}>
        <header>
          <h2>{props.title}</h2>
          <button type="button" className="icon" aria-label="Close" onClick={close}>
            <X />
          </button>
        </header>
        {props.children}
      </div>
    </dialog>,
    document.body,
  );
}

/**
 * A button for what cannot be undone. It ignores the second half of a double tap that made it
 * appear, and a key that is still held down.
 */
export function Deliberate({ onClick, ...button }: ComponentProps<"button">) {
  const ready = useReady(PAUSE_MS);
  return (
    <button
      type="button"
      {...button}
      // One that was really disabled could not hold the focus.
      aria-disabled={!ready}
      onClick={ready ? onClick : undefined}
      onKeyDown={(event) => event.repeat && event.key === "Enter" && event.preventDefault()}
    />
  );
}

interface Question {
  title: string;
  text: string;
  verb: string;
  onConfirm: () => unknown;
  className?: string;
  disabled?: boolean;
  children: ReactNode;
}

/** A button that asks before it does what cannot be undone. */
export function Confirm({ title, text, verb, onConfirm, ...button }: Question) {
  const [asking, setAsking] = useState(false);
  return (
    <>
      <button type="button" {...button} onClick={() => setAsking(true)} />
      {asking && (
        <Sheet title={title} onClose={() => setAsking(false)}>
          <p>{text}</p>
          <Deliberate className="primary danger" onClick={() => (setAsking(false), onConfirm())}>
            {verb}
          </Deliberate>
        </Sheet>
      )}
    </>
  );
}
