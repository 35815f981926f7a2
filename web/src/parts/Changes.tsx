import { TriangleAlert } from "lucide-react";
import { call } from "../app/device";
import { isIn } from "../app/rights";
import type { Group } from "../model";
import { Deliberate } from "./Sheet";
import { attempt } from "./Toasts";

/** Says that something which the user asked for has not happened yet. */
export function Underway({ group }: { group: Group }) {
  if (!isIn(group) || !(group.changing || group.renaming)) return null;
  return (
    <p className="banner calm" role="status">
      {group.rejected
        ? "Your change may not have been made, as this device cannot connect."
        : "Your change is on its way…"}
    </p>
  );
}

/** Only the user dismisses this, as they may be about to write what that person must not read. */
export function FailedRemoval({ group }: { group: Group }) {
  if (!isIn(group) || !group.removalFailed) return null;
  const dismiss = () => attempt(call("dismissFailure", { group: group.id }));
  return (
    <p className="banner alarm" role="alert">
      <TriangleAlert size={22} /> A removal that you asked for has failed. Whoever it was for may
      still read what you write here.
      <Deliberate className="quiet" onClick={dismiss}>
        I understand
      </Deliberate>
    </p>
  );
}
