// The newest messages, read ahead of a long backlog. They have no place in the timeline yet, so
// nothing can be done to them, and looking at them marks nothing as read.

import { Fragment, startTransition, useEffect, useLayoutEffect, useRef, useState } from "react";
import { useNames } from "../app/names";
import { day, sameDay } from "../app/words";
import type { Group, Preview } from "../model";
import { Bubble, continues } from "./Rows";
import { Unsent } from "./Unsent";

/** How near the end counts as at it. */
const AT_PX = 40;
/** About a phone's screenful is drawn at once, and the rest after this long. */
const FIRST_ROWS = 15;
const REST_MS = 2000;

export function Newest({ group, preview }: { group: Group; preview: Preview }) {
  const view = useRef<HTMLDivElement>(null);
  const following = useRef(true);
  const [isWhole, setIsWhole] = useState(false);
  useEffect(() => {
    const timer = setTimeout(() => startTransition(() => setIsWhole(true)), REST_MS);
    return () => clearTimeout(timer);
  }, []);
  const rows = isWhole ? preview.rows : preview.rows.slice(-FIRST_ROWS);
  const names = useNames(rows.flatMap((it) => (it.mine ? [] : it.from)).reverse());
  useLayoutEffect(() => {
    const box = view.current!;
    const resizing = new ResizeObserver(() => {
      if (following.current) box.scrollTop = box.scrollHeight;
    });
    [box, box.firstElementChild!].forEach((it) => resizing.observe(it));
    return () => resizing.disconnect();
  }, []);
  const observe = () => {
    const { scrollTop, scrollHeight, clientHeight } = view.current!;
    following.current = scrollHeight - scrollTop - clientHeight < AT_PX;
  };
  const jump = (record: number) =>
    view.current!.querySelector(`[data-record="${record}"]`)?.scrollIntoView({ block: "center" });
  return (
    <div className="timeline newest">
      <div
        className="scroll"
        ref={view}
        onScroll={observe}
        tabIndex={0}
        role="log"
        aria-label="Newest messages"
      >
        <div className="rows">
          {rows.map((row, index) => {
            const before = rows[index - 1];
            const dawn = index === 0 || !sameDay(before.timeMs, row.timeMs);
            return (
              <Fragment key={row.record}>
                {dawn && <p className="day">{day(row.timeMs)}</p>}
                <div data-record={row.record}>
                  <Bubble
                    message={row}
                    opens={dawn || !continues(before, row)}
                    name={names.get(row.from)}
                    group={group.id}
                    posting={false}
                    onJump={jump}
                  />
                </div>
              </Fragment>
            );
          })}
          <Unsent group={group} unsent={preview.unsent.filter((it) => !it.acknowledged)} />
        </div>
      </div>
    </div>
  );
}
