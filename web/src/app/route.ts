// Where the user is. It lives in the address's fragment, which no server is sent.

import { useSyncExternalStore } from "react";
import { Signal } from "./signal";

const INVITATION = /hawser1\.[\w-]+/;
const LOCKED = "hawser1.locked-";

/** The invitation that the app was opened with. */
export const invitation = new Signal<string | null>(history.state?.invitation ?? null);
const route = new Signal<string[]>([]);

export const findInvitation = (text: string) => INVITATION.exec(text)?.[0] ?? null;
export const linkTo = (code: string) => `${location.origin}${location.pathname}#${code}`;
export const go = (path: string) => void (location.hash = `#/${path}`);
export const useRoute = () => useSyncExternalStore(route.subscribe, route.get);
export const useInvitation = () => useSyncExternalStore(invitation.subscribe, invitation.get);
export const isViewing = (group: string) => route.get().join("/") === `group/${group}`;

/** The place of the present screen in the tab's history. Each entry keeps its own. */
let depth = 0;

function read() {
  // Back closes a photo or any other sheet, and stays on the screen under it.
  const sheet = document.querySelector<HTMLDialogElement>("dialog[open]");
  if (sheet && history.state?.depth < depth) {
    sheet.close();
    return history.go(depth - history.state.depth);
  }
  depth = history.state?.depth ?? depth + 1;
  history.replaceState({ ...history.state, depth }, "");
  const code = findInvitation(location.hash);
  if (code) {
    history.replaceState(history.state, "", location.pathname);
    invitation.set(code);
  }
  route.set(location.hash.split("/").slice(1).filter(Boolean));
}

// An invitation outlasts a reload until it is used. The browser saves this in the clear, so it must
// be one that is of no use without its passcode.
invitation.subscribe(() => {
  const code = invitation.get();
  history.replaceState({ depth, invitation: code?.startsWith(LOCKED) ? code : null }, "");
});
addEventListener("hashchange", read);
read();
