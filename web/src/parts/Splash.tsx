import type { LucideIcon } from "lucide-react";
import type { ReactNode } from "react";
import { useArrival } from "../app/focus";

interface Props {
  title: string;
  text?: string;
  children?: ReactNode;
}

/** A whole screen with one thing to say. */
export function Splash({ title, text, busy, children }: Props & { busy?: boolean }) {
  return (
    <main className="splash">
      <img src="icon.svg" alt="" width={84} height={84} />
      <h1 {...useArrival(title)}>{title}</h1>
      {text && <p>{text}</p>}
      {busy && <progress aria-label="Working" />}
      {children}
    </main>
  );
}

/** Stands where there is nothing to list. */
export function Empty({ icon: Icon, title, text, children }: Props & { icon: LucideIcon }) {
  return (
    <div className="empty">
      <Icon size={40} strokeWidth={1.5} />
      <h2>{title}</h2>
      {text && <p>{text}</p>}
      {children}
    </div>
  );
}
