// Display names. Anyone can take any, so one is only ever shown beside its handle.

import type { Summary } from "../model";
import { useQuery } from "./device";

const DAY_MS = 86_400_000;

/** The display names of these people, as they become known. */
export function useNames(people: string[] = [], maxAgeMs = DAY_MS) {
  return new Map(useQuery("names", { people: [...new Set(people)], maxAgeMs }));
}

/** The handles of the other people in those of these that are direct conversations. */
export const peers = (groups: Summary[]) => groups.filter((it) => it.peer).map((it) => it.name);

export const usePeerName = (group: Summary) => useNames(peers([group])).get(group.name);
