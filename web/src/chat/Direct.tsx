import { Clock } from "lucide-react";
import { openDirect } from "../app/direct";
import type { Group, Overview } from "../model";
import { attempt } from "../parts/Toasts";

/** Says why a direct conversation's messages do not go, if it waits for another device. */
export function DirectWait({ group: { direct, name } }: { group: Group }) {
  if (direct !== "awaiting_peer" && direct !== "awaiting_seat") return null;
  return (
    <p className="banner calm" role="status">
      <Clock size={22} />
      {direct === "awaiting_peer" ? (
        <span>
          <bdi>{name}</bdi> has no device yet. What you write waits here, and goes once they have
          one and you are online.
        </span>
      ) : (
        <span>
          What you write waits here until this device is added: by <bdi>{name}</bdi> once they are
          online, or from another device of yours that has this conversation.
        </span>
      )}
    </p>
  );
}

/** Stands in for the composer once a direct conversation has ended. */
export function DirectEnd({ me, group }: { me: Overview; group: Group }) {
  return (
    <p className="closed" role="status">
      Nothing more can be sent here.
      {group.peer && (
        <button className="quiet" onClick={() => attempt(openDirect(me, group.name))}>
          Write to them again
        </button>
      )}
    </p>
  );
}
