// Keeping a search's results current. A search may read all of history, so it is not simply asked
// again at every change.

import { useEffect, useRef, useState } from "react";
import type { Overview } from "../model";
import { useQuery } from "./device";

/** How many more matches are shown each time that the user asks. */
const PAGE = 100;
/** The gap between the end of one search and its repeat, while the history keeps changing. */
const REPEAT_MS = 1000;

/** While results are not `shown`, only an erasure refreshes them. */
export function useSearch(me: Overview, words: string, shown: boolean, group?: string) {
  const [wanted, setWanted] = useState({ words, limit: PAGE });
  const [round, setRound] = useState(0);
  const limit = wanted.words === words ? wanted.limit : PAGE;
  const found = useQuery("search", { words, limit, group }, `${me.erasures} ${round}`);
  // A repeat does not replace whole results with its own first few.
  const whole = useRef<{ asked: string; found: typeof found }>(null);
  const asked = JSON.stringify([words, group]);
  useEffect(() => {
    if (found?.partial) setRound((round) => round + 1);
    else whole.current = { asked, found };
  }, [found]);
  const best = (found?.partial && whole.current?.asked === asked && whole.current.found) || found;
  const isStale = shown && found?.partial === false && found.asOf < me.applied;
  useEffect(() => void (isStale && setRound(round + 1)), [shown]);
  useEffect(() => {
    if (!isStale) return;
    const timer = setTimeout(() => setRound((round) => round + 1), REPEAT_MS);
    return () => clearTimeout(timer);
  }, [isStale, found]);
  const showMore =
    best?.more && !best.partial ? () => setWanted({ words, limit: limit + PAGE }) : null;
  return { searching: best?.partial, hits: best?.hits.filter(({ row }) => !row.deleted), showMore };
}
