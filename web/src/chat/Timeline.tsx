// The page holds only a stretch of a timeline, so its length costs nothing. Scrolling near either
// end fetches the stretch around what is in view, and that row is then kept where it was.
//
// A group is read while the view follows its end. So the view stops following rather than scroll
// past a message that the reader has had no time to see. After a jump past unread messages, it is read
// only once the reader has gone back to them, or has chosen to pass them.
//
// But a reader who writes during a backlog stays with her message, and what rushes past stays unread.

import { ArrowDown, ArrowUp, AtSign } from "lucide-react";
import { Fragment, useEffect, useLayoutEffect, useRef, useState } from "react";
import { call, useQuery } from "../app/device";
import { step } from "../app/focus";
import { useNames } from "../app/names";
import { isInSight, watchSight } from "../app/sight";
import { day, sameDay } from "../app/words";
import type { Group, Message, Row } from "../model";
import { Rushing } from "../parts/Shown";
import { Announcer } from "./Announcer";
import { useMention, usePlace } from "./reading";
import { Bubble, continues, type Onward, Remark } from "./Rows";
import { Unsent } from "./Unsent";

/** How near an end of the stretch counts as at it, and how near calls for the next. */
const AT_PX = 40;
const NEAR_PX = 1200;
/** How long a new message must have been in view before later ones may push it out. */
const SEEN_MS = 1000;

interface Props {
  group: Group;
  at: number | null;
  /** Goes up when the user sends. */
  sent: number;
  posting: boolean;
  onward: Onward;
  onChoose: (message: Message) => void;
}

/** A row, and how far below the top of the view it is to stay. With none, the view follows the end. */
type Anchor = { position: number; offset: number } | null;

const isIncoming = (row: Row) => row.kind === "message" && !row.mine;

export function Timeline({ group, at, sent, posting, onward, onChoose }: Props) {
  /** The view has jumped past unread messages, and the reader has not chosen to pass those. */
  const [isAhead, setIsAhead] = useState(at !== null && group.unread > 0);
  const sentBefore = useRef(sent).current;
  const [firstUnread, setFirstUnread] = useState(group.unread > 0 ? group.read + 1 : null);
  const [around, setAround] = useState(at ?? firstUnread);
  const [marked, setMarked] = useState(at);
  const [following, setFollowing] = useState(around === null);
  const stretch = useQuery("timeline", { group: group.id, around });
  const view = useRef<HTMLDivElement>(null);
  const anchor = useRef<Anchor>(around === null ? null : { position: around, offset: 120 });
  /** Where the view was when the anchor was last right. */
  const top = useRef(0);
  /** The stretch that was showing at a jump, which says nothing of where the jump lands. */
  const stale = useRef<unknown>(undefined);
  /** The reader has seen all up to here, or has chosen to pass it. */
  const seen = useRef(group.unread > 0 ? group.read : (group.last?.position ?? 0));
  const see = (position = 0) => void (seen.current = Math.max(seen.current, position));
  const [isRushing, setIsRushing] = useState(false);
  const last = stretch?.rows.at(-1)?.position ?? 0;
  const backlog = usePlace(group);
  const mention = useMention(group.id, view, stretch);
  const names = useNames(
    stretch?.rows.flatMap((it) => (it.kind === "message" && !it.mine ? it.from : [])).reverse(),
  );

  const rows = () => [...view.current!.querySelectorAll<HTMLElement>("[data-position]")];
  const positionOf = (row: HTMLElement) => Number(row.dataset.position);

  const observe = () => {
    if (stretch === stale.current || !stretch) return;
    const { scrollTop, scrollHeight, clientHeight } = view.current!;
    const below = scrollHeight - scrollTop - clientHeight;
    const all = rows();
    const index = all.findIndex((row) => row.offsetTop + row.offsetHeight > scrollTop);
    const first = all[index] as HTMLElement | undefined;
    // Only scrolling back stops the following. The view may just have shrunk.
    const isAtEnd = below < AT_PX || (!anchor.current && scrollTop >= top.current);
    const ended = !first || (isAtEnd && !stretch.later);
    const hasUnreadAbove =
      (stretch.earlier && stretch.rows[0].position > group.read) ||
      stretch.rows.slice(0, index).some((it) => it.position > group.read && isIncoming(it));
    if (!hasUnreadAbove && !isRushing) setIsAhead(false);
    if (ended && anchor.current) see(last);
    if (!ended && (index > 0 || !stretch.earlier))
      backlog.scrolled(stretch.rows[index - 1]?.position ?? 0);
    anchor.current = ended
      ? null
      : { position: positionOf(first), offset: first.offsetTop - scrollTop };
    top.current = scrollTop;
    setFollowing(ended);
    const short = (scrollTop < NEAR_PX && stretch.earlier) || (below < NEAR_PX && stretch.later);
    if (ended) setAround(null);
    else if (short || around === null) setAround(positionOf(first));
  };

  const place = () => {
    const [box, held] = [view.current!, anchor.current];
    const row = held && rows().find((row) => positionOf(row) >= held.position);
    // The reader may have scrolled since the last event.
    const wanted = row
      ? row.offsetTop - held.offset + box.scrollTop - top.current
      : box.scrollHeight;
    if (Math.abs(wanted - box.scrollTop) >= 1) box.scrollTop = wanted;
    top.current = box.scrollTop;
  };

  const jump = (position: number | null) => {
    anchor.current = position === null ? null : { position, offset: 120 };
    const here =
      position === null ? !stretch?.later : stretch?.rows.some((it) => it.position === position);
    top.current = view.current!.scrollTop;
    setMarked(position);
    backlog.jumped();
    if (position === null) see(Math.max(last, group.last?.position ?? 0));
    if (here) return place();
    stale.current = stretch;
    setAround(position);
  };

  const stopAtUnseen = () => {
    if (anchor.current || !stretch || stretch === stale.current) return;
    if (isRushing) see(last);
    const index = stretch.rows.findIndex((it) => it.position > seen.current && isIncoming(it));
    const isCutOff = stretch.earlier && stretch.rows[0].position > seen.current;
    const { scrollHeight, clientHeight } = view.current!;
    if (!isCutOff && (index < 0 || rows()[index].offsetTop >= scrollHeight - clientHeight)) return;
    const position = isCutOff ? seen.current + 1 : stretch.rows[index].position;
    jump(position);
    setMarked(null);
    setFirstUnread(position);
    setFollowing(false);
  };

  useLayoutEffect(() => (stopAtUnseen(), place(), observe()), [stretch]);
  const leave = (position: number | null) => (setIsAhead(false), jump(position));
  const skipTo = (position: number | null) => {
    setIsAhead(group.unread > 0);
    jump(position);
    observe();
  };
  // A view that follows the end passes nothing by staying there.
  useEffect(() => void (sent > sentBefore && (anchor.current ? skipTo : jump)(null)), [sent]);
  const writesInBacklog = sent > sentBefore && Boolean(group.backlog);
  const rush = () => (setIsRushing(true), setIsAhead(true));
  useEffect(() => void (writesInBacklog && rush()), [sent]);
  useEffect(
    () => void (writesInBacklog && group.unsent > 0 && following && rush()),
    [writesInBacklog],
  );
  const hasCaughtUp = !group.backlog && last >= (group.last?.position ?? 0);
  useEffect(() => void (hasCaughtUp && setIsRushing(false)), [hasCaughtUp]);
  useEffect(() => {
    const resizing = new ResizeObserver(() => view.current && place());
    resizing.observe(view.current!);
    return () => resizing.disconnect();
  }, []);
  useEffect(() => {
    const mark = () => {
      // The anchor is set a render before `following` is.
      if (!following || anchor.current || !isInSight()) return;
      if (!isAhead && last > group.read)
        call("read", { group: group.id, position: last }).catch(console.warn);
      setTimeout(() => see(last), SEEN_MS);
    };
    mark();
    return watchSight(mark);
  }, [isAhead, following, last, group.read]);

  const unread = group.unread > 999 ? "999+" : group.unread;
  return (
    <div className="timeline">
      <div
        className="scroll"
        ref={view}
        onScroll={observe}
        tabIndex={0}
        role="region"
        aria-label="Messages"
        aria-description="The arrow keys move between messages"
        onKeyDown={(event) => step(event, ".more")}
      >
        {/* A queued message's buttons appear late, and must come into view. */}
        <div className="rows" onAnimationEnd={place}>
          <Rushing value={isRushing && following}>
            {stretch?.rows.map((row, index) => {
              const before = stretch.rows[index - 1] as Row | undefined;
              const dawn = before ? !sameDay(before.timeMs, row.timeMs) : !stretch.earlier;
              const fresh =
                firstUnread !== null &&
                before &&
                before.position < firstUnread &&
                row.position >= firstUnread;
              return (
                <Fragment key={row.position}>
                  {dawn && <p className="day">{day(row.timeMs)}</p>}
                  {fresh && <p className="fresh">New messages</p>}
                  <div
                    data-position={row.position}
                    className={row.position === marked ? "marked" : undefined}
                  >
                    {row.kind === "message" ? (
                      <Bubble
                        message={row}
                        opens={Boolean(fresh) || dawn || !continues(before, row)}
                        name={names.get(row.from)}
                        group={group.id}
                        {...{ posting, onChoose }}
                        onJump={skipTo}
                      />
                    ) : (
                      <Remark notice={row} group={group.id} {...{ posting, onward }} />
                    )}
                  </div>
                </Fragment>
              );
            })}
          </Rushing>
          {stretch && !stretch.later && <Unsent group={group} unsent={stretch.unsent} />}
        </div>
      </div>
      {isAhead && group.unread > 0 && (
        <button
          className="unread"
          onClick={() => (setFirstUnread(group.read + 1), leave(group.read + 1), setMarked(null))}
        >
          <ArrowUp size={16} /> {unread} unread
        </button>
      )}
      {mention && (
        <button
          className="icon latest mention"
          aria-label="Go to the next mention"
          onClick={() => skipTo(mention)}
        >
          <AtSign />
        </button>
      )}
      {!following && stretch && (
        <button
          className="icon latest"
          aria-label={`Go to the latest${group.unread > 0 ? `, ${unread} unread` : ""}`}
          onClick={() => leave(null)}
        >
          <ArrowDown />
          {group.unread > 0 && (
            <b className="badge">
              {group.mentioned && <AtSign size={12} role="img" aria-label="You are mentioned" />}
              {unread}
            </b>
          )}
        </button>
      )}
      <Announcer last={group.last} />
    </div>
  );
}
