// Restarting a group that the relays have lost.

import { RotateCcw } from "lucide-react";
import { call } from "../app/device";
import type { Group } from "../model";
import { Confirm } from "../parts/Sheet";
import { attempt } from "../parts/Toasts";

/** Offers the restart, and then says what it waits for. */
export function Restart({ group }: { group: Group }) {
  if (group.successor || !(group.frozen || group.restart)) return null;
  const plan = group.restartPlan;
  const offer = group.mayRestart
    ? "You can restart this group with its name, members and rules. Everyone keeps their messages."
    : "An admin can restart this group. If none is left, you can.";
  return (
    <div className="banner" role="status">
      <RotateCcw size={22} /> {group.restart ?? offer}
      {group.frozen && (
        <button className="quiet" onClick={() => attempt(call("restart", { group: group.id }))}>
          {group.restart ? "Check again" : "Restart"}
        </button>
      )}
      {plan && (
        <Confirm
          // An answer about one list of people must not be taken for an answer about another.
          key={plan[0]}
          className="quiet"
          title="Go on without them?"
          text={plan[1]}
          verb="Restart with these people"
          onConfirm={() => attempt(call("confirm", { group: group.id, number: plan[0] }))}
        >
          Go on without them
        </Confirm>
      )}
    </div>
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
