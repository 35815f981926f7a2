// Display names. Anyone can take any, so one is only ever shown beside its handle.

import { useQuery } from "./device";

const DAY_MS = 86_400_000;

/** The display names of these people, as they become known. */
export function useNames(people: string[] = [], maxAgeMs = DAY_MS) {
  return new Map(useQuery("names", { people: [...new Set(people)], maxAgeMs }));
}
