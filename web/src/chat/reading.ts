// What follows from where the reader has scrolled to: their place in a backlog, and the next mention.

import { type RefObject, useEffect, useRef, useState } from "react";
import { call, useQuery } from "../app/device";
import { isInSight } from "../app/sight";
import type { Group } from "../model";
import { whenSeen } from "../parts/Shown";

/** The longest that a place in a backlog goes unsaved. */
const SAVE_MS = 500;

/** Marks what is scrolled past as read, unless the reader got there by jumping over unread messages. */
export function usePlace(group: Group) {
  const place = useRef({ passed: 0, isContinuous: false, timer: 0 }).current;
  const save = () => {
    if (!place.timer) return;
    clearTimeout(place.timer);
    place.timer = 0;
    call("read", { group: group.id, position: place.passed }).catch(console.warn);
  };
  useEffect(() => save, []);
  return {
    jumped: () => void (place.isContinuous = false),
    /** Takes the position of the last row above the view. */
    scrolled(above: number) {
      if (above <= Math.max(group.read, place.passed)) place.isContinuous = true;
      else if (place.isContinuous && isInSight()) {
        place.passed = above;
        place.timer ||= window.setTimeout(save, SAVE_MS);
      }
    },
  };
}

/** The position of the next mention that has not been in view. `rows` changes when the rows do. */
export function useMention(group: string, view: RefObject<HTMLElement | null>, rows: unknown) {
  const [after, setAfter] = useState(0);
  const [seen, setSeen] = useState(0);
  const position = useQuery("mention", { group, after });
  useEffect(() => setSeen(0), [position]);
  useEffect(() => {
    const row = position && view.current!.querySelector(`[data-position="${position}"]`);
    if (!row) return;
    return whenSeen(row, () => {
      setSeen(position);
      setAfter(Math.max(after, position));
      call("sawMention", { group, position }).catch(console.warn);
    });
  }, [position, rows]);
  // Until the query is answered again, it still names the one that has just been seen.
  return position === seen ? null : position;
}
