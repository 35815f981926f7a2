// Restarting a group that the relays have lost.

import { RotateCcw } from "lucide-react";
import { useEffect } from "react";
import { call } from "../app/device";
import { names } from "../app/words";
import type { Group } from "../model";
import { Confirm } from "../parts/Sheet";
import { attempt } from "../parts/Toasts";

/** How often a frozen group that is on the screen asks whether it has been restarted. */
const ASK_MS = 15_000;

/** Offers the restart, and then says what it waits for. */
export function Restart({ group }: { group: Group }) {
  useEffect(() => {
    if (!group.frozen) return;
    // The relays tell of a restart only those whom it seats.
    const ask = () => document.hidden || call("retry", { group: group.id }).catch(console.warn);
    const timer = setInterval(ask, ASK_MS);
    void ask();
    return () => clearInterval(timer);
  }, [group.id, group.frozen]);
  if (group.successor || group.leftOut || !(group.frozen || group.restart)) return null;
  const plan = group.restartPlan;
  const offer = group.direct
    ? "Either of you can restart it, and you both keep your messages."
    : group.mayRestart
      ? "You can restart it with its name, members and rules. Everyone keeps their messages."
      : "Ask an admin to restart it. If none is left, you can.";
  const frozen = `This ${group.direct ? "conversation" : "group"} is frozen, as the relays have lost part of it. ${offer} What you write before then must be sent again afterwards.`;
  return (
    <div className="banner" role="status">
      <RotateCcw size={22} /> {group.restart ?? frozen}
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

/** Names those whom this device's restart could not bring into the new group. */
export function Unadded({ group: { id: group, unadded } }: { group: Group }) {
  if (unadded.length === 0) return null;
  return (
    <p className="banner" role="status">
      <RotateCcw size={22} />
      <span>
        The restart could not add {names({ names: unadded, count: unadded.length })}. Add them
        again, after a new invitation if they joined since the relays’ backup.
      </span>
      <button className="quiet" onClick={() => attempt(call("dismissUnadded", { group }))}>
        Dismiss
      </button>
    </p>
  );
}

/** Leads from the old group to the new one, if the device is in that. */
export function Restarted({ group }: { group: Group }) {
  return (
    <p className="closed" role="status">
      <RotateCcw /> {group.direct ? "Its earlier messages stay here." : group.restart}
      {group.successor ? (
        <a className="button quiet" href={`#/group/${group.successor}`}>
          Go to the new one
        </a>
      ) : (
        " If you belong there, ask an admin to add you."
      )}
    </p>
  );
}
