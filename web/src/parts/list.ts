// A list of people in a file.

import { call } from "../app/device";

/** Says what is wrong with each of these people, if anything. It stops once `isWanted` is false. */
export type Check = (people: string[], isWanted: () => boolean) => Promise<(string | null)[]>;

/** How many people are looked up at once. */
const LOOKUPS = 64;

/** Its people, with their rows. */
export async function readList(file: File) {
  // Unlike `file.text()`, this obeys a byte-order mark, so it reads UTF-16 too.
  const reader = new FileReader();
  await new Promise((done) => ((reader.onloadend = done), reader.readAsText(file)));
  if (reader.error) throw reader.error;
  return call("readList", { text: reader.result as string });
}

export const checkDirectory: Check = async (people, isWanted) => {
  const absence = async (person: string) =>
    (await call("lookup", { person, prefix: false })).absence;
  const causes = [];
  for (let at = 0; at < people.length && isWanted(); at += LOOKUPS) {
    causes.push(...(await Promise.all(people.slice(at, at + LOOKUPS).map(absence))));
  }
  return causes;
};

export function checkMembers(group: string): Check {
  return async (people) => {
    const absent = new Set((await call("presence", { group, people })).absent);
    return people.map((person) => (absent.has(person) ? "is not in the group" : null));
  };
}
