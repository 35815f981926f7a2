import { UserPlus } from "lucide-react";
import { call } from "../app/device";
import type { Group } from "../model";
import { Block } from "../parts/Block";
import { Deliberate } from "../parts/Sheet";
import { attempt } from "../parts/Toasts";

/** Asks whether the user wants a group that a stranger added them to. */
export function Request({ group: { id: group, request, status } }: { group: Group }) {
  if (!request || status === "removed") return null;
  const decline = async () => {
    if (await attempt(call("decline", { group }))) location.hash = "#/";
  };
  return (
    <section className="banner offer" aria-label="Request">
      <UserPlus size={22} />
      <span>
        You were added by <bdi>{request.from}</bdi>. Do you want to be in this group?
        {request.paused &&
          ` Until you answer, each message is fetched only when it is ${request.days / 2} days old.`}
      </span>
      <div>
        <button className="quiet" onClick={() => attempt(call("accept", { group }))}>
          Accept
        </button>
        <Deliberate className="quiet" onClick={decline}>
          Decline
        </Deliberate>
        <Block
          account={request.account}
          person={request.from}
          onBlocked={() => (location.hash = "#/")}
        />
      </div>
    </section>
  );
}
