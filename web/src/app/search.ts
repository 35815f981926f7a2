// Keeping a search's results current. A search may read all of history, so it is not simply asked
// again at every change.

import { useEffect, useRef, useState } from "react";
import type { Overview } from "../model";
import { useQuery } from "./device";

/** How many more matches are shown each time that the user asks. */
const PAGE = 100;
/** The gap between the end of one search and its repeat, while the history keeps changing. */
const REPEAT_MS = 1000;

/**
 * One search's results. Its component must have the words as its key, or the last search's would
 * stand in for them. While they are not `shown`, only an erasure refreshes them.
 */
export function useSearch(me: Overview, words: string, shown: boolean, group?: string) {
  const [limit, setLimit] = useState(PAGE);
  const [round, setRound] = useState(0);
  const found = useQuery("search", { words, limit, group }, `${me.erasures} ${round}`);
  // A repeat does not replace whole results with its own first few.
  const whole = useRef(found);
  useEffect(() => {
    if (found?.partial) setRound((round) => round + 1);
    else whole.current = found;
  }, [found]);
  const best = (found?.partial && whole.current) || found;
  const isStale = shown && found?.partial === false && found.asOf < me.applied;
  useEffect(() => void (isStale && setRound(round + 1)), [shown]);
  useEffect(() => {
    if (!isStale) return;
    const timer = setTimeout(() => setRound((round) => round + 1), REPEAT_MS);
    return () => clearTimeout(timer);
  }, [isStale, found]);
  const showMore = best?.more && !best.partial ? () => setLimit(limit + PAGE) : null;
  return { searching: best?.partial, hits: best?.hits.filter(({ row }) => !row.deleted), showMore };
}
