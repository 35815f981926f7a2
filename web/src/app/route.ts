// Where the user is. It lives in the address's fragment, which no server is sent.

import { useSyncExternalStore } from "react";
import { Signal } from "./signal";

const INVITATION = /hawser1\.[\w-]+/;

/** The invitation that the app was opened with. */
export const invitation = new Signal<string | null>(null);
const route = new Signal<string[]>([]);

export const findInvitation = (text: string) => INVITATION.exec(text)?.[0] ?? null;
export const linkTo = (code: string) => `${location.origin}${location.pathname}#${code}`;
export const go = (path: string) => void (location.hash = `#/${path}`);
export const useRoute = () => useSyncExternalStore(route.subscribe, route.get);
export const useInvitation = () => useSyncExternalStore(invitation.subscribe, invitation.get);
export const isViewing = (group: string) => route.get().join("/") === `group/${group}`;

function read() {
  const code = findInvitation(location.hash);
  if (code) {
    // It is of no use without its passcode, but a reload should not bring it up again.
    history.replaceState(null, "", location.pathname);
    invitation.set(code);
  }
  route.set(location.hash.split("/").slice(1).filter(Boolean));
}

addEventListener("hashchange", read);
read();
