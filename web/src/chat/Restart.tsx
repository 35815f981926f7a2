// Restarting a group that the relays have lost.

import { RotateCcw } from "lucide-react";
import { call } from "../app/device";
import type { Group } from "../model";
import { attempt } from "../parts/Toasts";

/** Offers the restart, and then says what it waits for. */
export function Restart({ group }: { group: Group }) {
  if (group.successor || !(group.mayRestart || group.restart)) return null;
  return (
    <p className="banner" role="status">
      <RotateCcw size={22} />{" "}
      {group.restart ??
        "You can restart this group with its name, members and rules. Everyone keeps their messages."}
      {group.mayRestart && (
        <button className="quiet" onClick={() => attempt(call("restart", { group: group.id }))}>
          {group.restart ? "Check again" : "Restart"}
        </button>
      )}
    </p>
  );
}

/** Leads from the old group to the new one. */
export function Restarted({ group }: { group: Group }) {
  return (
    <p className="closed" role="status">
      <RotateCcw /> {group.restart}
      <a className="button quiet" href={`#/group/${group.successor}`}>
        Go to the new one
      </a>
    </p>
  );
}
