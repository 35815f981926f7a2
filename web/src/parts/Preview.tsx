import { notice, summary } from "../app/words";
import type { Row } from "../model";

/** A row in one line, which runs in the direction of its words so that they keep their beginning. */
export function Preview({ row }: { row: Row }) {
  if (row.kind !== "message") return <small>{notice(row)}</small>;
  const [who, text] = summary(row);
  return (
    <small dir="auto">
      {who && <bdi>{who}</bdi>}
      {who && ": "}
      {text}
    </small>
  );
}
