import { useEffect, useRef } from "react";
import { call } from "../app/device";

/** Starts a disappearing message's lifetime, once any of the element around this can be seen. */
export function Shown({ group, position }: { group: string; position: number }) {
  const marker = useRef<HTMLSpanElement>(null);
  useEffect(() => {
    let inView = false;
    const tell = () => {
      if (inView && !document.hidden) call("shown", { group, position }).catch(console.warn);
    };
    const observer = new IntersectionObserver((entries) => {
      inView = entries.at(-1)!.isIntersecting;
      tell();
    });
    observer.observe(marker.current!.parentElement!);
    document.addEventListener("visibilitychange", tell);
    return () => {
      observer.disconnect();
      document.removeEventListener("visibilitychange", tell);
    };
  }, [group, position]);
  return <span ref={marker} hidden />;
}
