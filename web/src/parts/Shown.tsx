import { useEffect, useRef } from "react";
import { call } from "../app/device";
import { isInSight, watchSight } from "../app/sight";

/** Calls back whenever any of an element comes to be seen. Returns the way to stop. */
export function whenSeen(element: Element, onSeen: () => unknown) {
  let inView = false;
  const tell = () => void (inView && isInSight() && onSeen());
  const observer = new IntersectionObserver((entries) => {
    inView = entries.at(-1)!.isIntersecting;
    tell();
  });
  observer.observe(element);
  const unwatch = watchSight(tell);
  return () => {
    observer.disconnect();
    unwatch();
  };
}

/** Starts a disappearing message's lifetime, once any of the element around this can be seen. */
export function Shown({ group, position }: { group: string; position: number }) {
  const marker = useRef<HTMLSpanElement>(null);
  useEffect(() => {
    const tell = () => call("shown", { group, position }).catch(console.warn);
    return whenSeen(marker.current!.parentElement!, tell);
  }, [group, position]);
  return <span ref={marker} hidden />;
}
