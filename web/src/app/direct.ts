import type { Overview } from "../model";
import { call } from "./device";
import { go } from "./route";
import { Signal } from "./signal";

/** What the search for a person begins with. In the address it would stay in the browser’s history. */
export const sought = new Signal("");

/** Goes to the user's direct conversation with this person, which is started if there is none. */
export async function openDirect(me: Overview, person: string) {
  go(`group/${await startDirect(me, person)}`);
}

/** The group in which that goes on. */
export async function startDirect(me: Overview, person: string) {
  const listing = me.relay ? await call("lookup", { person, prefix: false }) : undefined;
  if (listing?.absence) throw new Error(`“${person}” ${listing.absence}`);
  if (listing?.hasBlocked) throw new Error(`${person} has blocked you`);
  const found = { account: listing?.people[0].account, generation: listing?.generation };
  return call("direct", { person, ...found });
}
