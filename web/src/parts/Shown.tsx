import { createContext, useContext, useEffect, useRef } from "react";
import { call } from "../app/device";
import { isInSight, watchSight } from "../app/sight";

/** The edge of a bubble that has no words in it. */
const PADDING_PX = 4;
const EACH_PERCENT = Array.from({ length: 101 }, (_, percent) => percent / 100);

/**
 * Calls back whenever a message can be read: all of it is in view, or it fills half the view.
 * Returns the way to stop.
 */
export function whenSeen(element: Element, onSeen: () => unknown) {
  let inView = false;
  const tell = () => void (inView && isInSight() && onSeen());
  const judge = (entries: IntersectionObserverEntry[]) => {
    const { isIntersecting, intersectionRect, boundingClientRect: whole } = entries.at(-1)!;
    const room = element.closest(".scroll")?.clientHeight ?? innerHeight;
    const wasInView = inView;
    inView =
      isIntersecting && intersectionRect.height >= Math.min(whole.height - PADDING_PX, room / 2);
    if (!wasInView) tell();
  };
  const observer = new IntersectionObserver(judge, { threshold: EACH_PERCENT });
  observer.observe(element);
  const unwatch = watchSight(tell);
  return () => {
    observer.disconnect();
    unwatch();
  };
}

/** Whether messages are passing through the view too fast to be read. */
export const Rushing = createContext(false);

/** Starts a disappearing message's lifetime, once the bubble around this can be read. */
export function Shown({ group, position }: { group: string; position: number }) {
  const marker = useRef<HTMLSpanElement>(null);
  const isRushing = useContext(Rushing);
  useEffect(() => {
    if (isRushing) return;
    const tell = () => call("shown", { group, position }).catch(console.warn);
    return whenSeen(marker.current!.closest(".bubble")!, tell);
  }, [group, position, isRushing]);
  return <span ref={marker} hidden />;
}
