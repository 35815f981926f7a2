import type { Overview } from "../model";
import { takeBack, toast } from "../parts/Toasts";
import { call } from "./device";
import { beginWait, go } from "./route";
import { Signal } from "./signal";

/** What the search for a person begins with. In the address it would stay in the browser’s history. */
export const sought = new Signal("");

/** How long to wait for the directory, if the device knows the person without it. */
const LOOKUP_MS = 3000;
/** How often the user is told that she is waiting. */
const NOTICE_MS = 1000;
const GIVEN_UP = new Error("the user has turned to something else");

/** Goes to the user's direct conversation with this person, which is started if there is none. */
export async function openDirect(me: Overview, person: string) {
  const [isWaiting, notice] = [beginWait(), `Looking up ${person}…`];
  const telling = setInterval(() => (isWaiting() ? toast(notice) : takeBack(notice)), NOTICE_MS);
  try {
    const group = await startDirect(me, person, isWaiting);
    if (isWaiting()) go(`group/${group}`);
  } catch (error) {
    if (error !== GIVEN_UP) throw error;
  } finally {
    clearInterval(telling);
    takeBack(notice);
  }
}

/** The group in which that goes on. None is started once it is not wanted. */
export async function startDirect(me: Overview, person: string, isWanted = () => true) {
  const start = (found: { account?: string; generation?: number } = {}) =>
    isWanted() ? call("direct", { person, ...found }) : Promise.reject(GIVEN_UP);
  if (!me.relay) return start();
  // A link that has died passes for a live one for some seconds.
  const lookup = call("lookup", { person, prefix: false });
  const delay = new Promise<null>((done) => setTimeout(done, LOOKUP_MS, null));
  const known = !(await Promise.race([lookup, delay])) && (await start().catch(() => null));
  if (known) return known;
  const { absence, hasBlocked, people, generation } = await lookup;
  if (absence) throw new Error(`“${person}” ${absence}`);
  if (hasBlocked) throw new Error(`${person} has blocked you`);
  return start({ account: people[0].account, generation });
}
