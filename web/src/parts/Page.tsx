import { ChevronLeft, Search } from "lucide-react";
import { type ReactNode, useEffect, useRef } from "react";

interface Props {
  title: string;
  back: string;
  footer?: ReactNode;
  children: ReactNode;
}

/** A screen with a title and a way back. It takes the focus, so that a screen reader follows. */
export function Page({ title, back, footer, children }: Props) {
  const heading = useRef<HTMLHeadingElement>(null);
  useEffect(() => heading.current!.focus(), []);
  return (
    <>
      <header className="bar">
        <a className="icon" href={`#/${back}`} aria-label="Back">
          <ChevronLeft />
        </a>
        <h1 ref={heading} tabIndex={-1}>
          {title}
        </h1>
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
