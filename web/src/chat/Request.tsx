import { UserPlus } from "lucide-react";
import { call } from "../app/device";
import type { Group, Overview } from "../model";
import { Block, DeclineAll } from "../parts/Block";
import { Deliberate } from "../parts/Sheet";
import { attempt } from "../parts/Toasts";

/** Asks whether the user wants a group that a stranger added them to. */
export function Request({ me, group: { id: group, request, status, direct } }: Props) {
  if (!request) return null;
  const { account, from } = request;
  const hasEnded = status === "removed" || direct === "ended";
  const isBlocked = me.blocks.some((it) => it.account === account);
  const decline = async () => {
    if (await attempt(call("decline", { group }))) location.hash = "#/";
  };
  return (
    <section className="banner offer" aria-label="Request">
      <UserPlus size={22} />
      <span>
        {direct ? "This is from" : "You were added by"} <bdi>{from}</bdi>
        {isBlocked && ", whom you have blocked"}.{" "}
        {hasEnded
          ? "This request has ended."
          : direct
            ? "Do you want to hear from them?"
            : "Do you want to be in this group?"}
        {request.paused &&
          !hasEnded &&
          ` Until you answer, each message is fetched only when it is ${request.days / 2} days old.`}
      </span>
      <div>
        {status !== "removed" && (
          <button className="quiet" onClick={() => attempt(call("accept", { group }))}>
            {hasEnded ? "Keep" : "Accept"}
          </button>
        )}
        <Deliberate className="quiet" onClick={decline}>
          {hasEnded ? "Clear" : "Decline"}
        </Deliberate>
        {isBlocked ? (
          <DeclineAll {...{ account, person: from }} onDeclined={() => (location.hash = "#/")} />
        ) : (
          <Block {...{ account, person: from }} />
        )}
      </div>
    </section>
  );
}

type Props = { me: Overview; group: Group };
