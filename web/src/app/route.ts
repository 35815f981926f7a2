// Where the user is. It lives in the address's fragment, which no server is sent.

import { useSyncExternalStore } from "react";
import { Signal } from "./signal";

// A code that was kept on paper has several lines. The client finds where it ends.
const INVITATION = /hawser1\.[\w-]+(\s+[\w-]+)*/;
const LOCKED = "hawser1.locked-";

/** The invitation that the app was opened with. */
export const invitation = new Signal<string | null>(history.state?.invitation ?? null);
const route = new Signal<string[]>([]);

export const findInvitation = (text: string) => INVITATION.exec(text)?.[0] ?? null;
export const linkTo = (code: string) => `${location.origin}${location.pathname}#${code}`;
export const go = (path: string) => void (location.hash = `#/${path}`);
/** Like `go`, but Back does not return here. */
export const redirect = (path: string) => (
  history.replaceState(history.state, "", `#/${path}`),
  read()
);
export const useRoute = () => useSyncExternalStore(route.subscribe, route.get);
export const useInvitation = () => useSyncExternalStore(invitation.subscribe, invitation.get);
export const isViewing = (group: string) =>
  route.get()[1] === group && [undefined, "at", "record"].includes(route.get()[2]);

/** How often the user has gone to another screen, or turned to typing. */
let moves = 0;

/**
 * For a command whose answer leads to another screen. The result says whether the user is still
 * waiting for that. Otherwise the screen must stay, or what she is typing would go elsewhere.
 */
export function beginWait() {
  const [asked, address] = [moves, location.hash];
  return () => moves === asked && location.hash === address;
}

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
  // This is where a push leads that the browser has shown by itself.
  const pushed = /^#group=(\w+)&record=(\d+)$/.exec(location.hash);
  if (pushed) history.replaceState(history.state, "", `#/group/${pushed[1]}/record/${pushed[2]}`);
  route.set(location.hash.split("/").slice(1).filter(Boolean));
}

// An invitation outlasts a reload until it is used. The browser saves this in the clear, so it must
// be one that is of no use without its passcode.
invitation.subscribe(() => {
  const code = invitation.get();
  history.replaceState({ depth, invitation: code?.startsWith(LOCKED) ? code : null }, "");
});
addEventListener("hashchange", () => (moves++, read()));
addEventListener("beforeinput", () => moves++, true);
addEventListener(
  "pointerdown",
  ({ target }) =>
    (target instanceof HTMLTextAreaElement || target instanceof HTMLInputElement) && moves++,
  true,
);
read();
