import { useEffect, useRef, useState } from "react";
import { preview } from "../app/words";
import type { Row } from "../model";

const KEPT_MS = 3000;

/** Has a screen reader say what arrives. Were the rows live, it would also say all that scrolls in. */
export function Announcer({ last }: { last: Row | null }) {
  const [row, setRow] = useState<Row | null>(null);
  const said = useRef(last?.position ?? 0);
  useEffect(() => {
    const news = last && last.position > said.current && !(last.kind === "message" && last.mine);
    said.current = Math.max(said.current, last?.position ?? 0);
    setRow(news ? last : null);
    const timer = setTimeout(() => setRow(null), KEPT_MS);
    return () => clearTimeout(timer);
  }, [last?.position]);
  return (
    <p className="unseen" aria-live="polite">
      {row && <span key={row.position}>{preview(row)}</span>}
    </p>
  );
}
