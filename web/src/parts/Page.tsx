import { ChevronLeft, Search } from "lucide-react";
import type { ReactNode } from "react";
import { useArrival } from "../app/focus";

interface Props {
  title: string;
  back: string;
  footer?: ReactNode;
  children: ReactNode;
}

/** A screen with a title and a way back. */
export function Page({ title, back, footer, children }: Props) {
  return (
    <>
      <header className="bar">
        <a className="icon" href={`#/${back}`} aria-label="Back">
          <ChevronLeft />
        </a>
        <h1 {...useArrival()}>{title}</h1>
      </header>
      <div className="scroll">
        <div className="page">{children}</div>
      </div>
      {footer && <footer className="actions">{footer}</footer>}
    </>
  );
}

export function SearchBox(props: { label: string; value: string; onChange: (to: string) => void }) {
  return (
    <label className="search">
      <Search size={18} />
      <input
        type="search"
        autoCapitalize="none"
        autoComplete="off"
        aria-label={props.label}
        placeholder={props.label}
        value={props.value}
        onChange={(event) => props.onChange(event.target.value)}
      />
    </label>
  );
}

interface Choice {
  label: string;
  hint?: string;
  checked: boolean;
  disabled?: boolean;
  onChange: (checked: boolean) => void;
}

export function Switch({ label, hint, onChange, ...input }: Choice) {
  return (
    <label className="item">
      <span className="lines">
        {label}
        {hint && <small>{hint}</small>}
      </span>
      <input
        type="checkbox"
        role="switch"
        {...input}
        onChange={(event) => onChange(event.target.checked)}
      />
    </label>
  );
}
