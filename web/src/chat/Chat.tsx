import {
  ChevronLeft,
  Megaphone,
  Search,
  ShieldAlert,
  ShieldCheck,
  TriangleAlert,
  UserX,
} from "lucide-react";
import { useEffect, useState } from "react";
import { call } from "../app/device";
import { openDirect, startDirect } from "../app/direct";
import { hasKeyboard, useArrival } from "../app/focus";
import { usePeerName } from "../app/names";
import { useClearing } from "../app/notifications";
import { isAdmin, isIn, isLeaveQueued, may } from "../app/rights";
import { count, HISTORY_ONLY, leaving, title } from "../app/words";
import type { Group, Message, Overview } from "../model";
import { Avatar } from "../parts/Avatar";
import { FailedRemoval, Underway } from "../parts/Changes";
import { Connection } from "../parts/Connection";
import { Given } from "../parts/Name";
import { attempt } from "../parts/Toasts";
import { Actions } from "./Actions";
import { Composer, Leftover } from "./Composer";
import { DirectEnd, DirectWait } from "./Direct";
import { findMessage, type Intent, intents } from "./intents";
import { Request } from "./Request";
import { Restart, Restarted, Unadded } from "./Restart";
import type { Onward } from "./Rows";
import { Timeline } from "./Timeline";

const STATUS: Partial<Record<Group["status"], string>> = {
  creating: "Being made…",
  joining: "Joining…",
  rejoining: "Getting new keys…",
  unconfirmed: "Not confirmed",
  removed: "You are not a member",
};

interface Props {
  me: Overview;
  group: Group;
  at: number | null;
  /** Whether that is a hit of the group's own search, to which Back then returns. */
  isHit: boolean;
}

function findOnward(me: Overview, { direct, peer, name, next }: Group): Onward {
  if (me.rejection) return null;
  if (direct === "ended" && peer) return () => startDirect(me, name);
  return next ? async () => next : null;
}

/** A group's conversation, opened at a position or else where the reader left off. */
export function Chat({ me, group, at, isHit }: Props) {
  const [chosen, setChosen] = useState<Message | null>(null);
  const [sent, setSent] = useState(0);
  useClearing(group.id);
  const given = usePeerName(group);
  // A topic never stands alone, as it could make a group pass for a direct conversation.
  const about = group.topic ? (
    <>
      Group: <bdi>{group.topic}</bdi>
    </>
  ) : (
    count(group.people, "person", "people")
  );
  const posting = may(me, group, "post") && !me.rejection;
  const onward = findOnward(me, group);
  // This is a copy, which must change and go as its message does.
  useEffect(() => {
    if (!chosen) return;
    const update = (it: Message | null) =>
      setChosen((now) => (now?.position === chosen.position ? it : now));
    findMessage(group.id, chosen.position).then(update, console.warn);
  }, [me.erasures, me.applied, chosen?.position]);
  const begin = (intent: Intent) => {
    intents.of(group.id).replace(intent);
    intents.of(group.id).review().catch(console.warn);
  };
  return (
    <>
      <header className="bar">
        <a
          className="icon narrow"
          href={isHit ? `#/group/${group.id}/search` : "#/"}
          aria-label="Back"
        >
          <ChevronLeft />
        </a>
        <a className="title" href={`#/group/${group.id}/details`} title="Group details">
          <Avatar name={group.name} kind={group.direct ? "group direct small" : "group small"} />
          <span className="lines">
            <h1 dir="auto" {...useArrival(!hasKeyboard || !posting)}>
              {title(group)}
              {given && (
                <>
                  {" "}
                  <Given name={given} />
                </>
              )}
            </h1>
            <small dir="auto">
              {group.direct
                ? "Direct conversation"
                : group.successor || group.leftOut
                  ? "Restarted"
                  : (STATUS[group.status] ?? about)}
            </small>
          </span>
        </a>
        <a className="icon" href={`#/group/${group.id}/search`} aria-label="Search this group">
          <Search />
        </a>
        <a className="icon" href={`#/group/${group.id}/safety`} aria-label="Safety">
          <ShieldCheck />
        </a>
      </header>
      <Connection me={me} groups={[group]} />
      {group.status === "unconfirmed" && (
        <p className="banner" role="alert">
          <ShieldAlert size={22} />{" "}
          {group.restartWarning ?? "Nobody you knew has vouched for this group."} What you write
          waits here.
          <a className="button quiet" href={`#/group/${group.id}/check`}>
            Check it
          </a>
        </p>
      )}
      <Request me={me} group={group} />
      <DirectWait group={group} />
      <FailedRemoval group={group} />
      {group.failure !== null && group.failure !== group.last?.position && group.failure !== at && (
        <p className="banner" role="status">
          <TriangleAlert size={22} /> A message of yours has failed.
          <a className="button quiet" href={`#/group/${group.id}/at/${group.failure}`}>
            Show it
          </a>
        </p>
      )}
      {!me.relay && !group.direct && <Underway group={group} />}
      <Restart group={group} />
      <Unadded group={group} />
      {group.passedBy > 0 && (
        <p className="banner" role="status">
          <TriangleAlert size={22} /> {count(group.passedBy, "new device")} of this group’s members
          could not be added, as when a group is full, and will not get what you have just sent.
        </p>
      )}
      {group.trouble && !group.restart && !group.frozen && (
        <p className="banner" role="alert">
          <TriangleAlert size={22} /> This group is held up: {group.trouble}. Your other groups are
          not affected, and what you write waits here.
          <button className="quiet" onClick={() => attempt(call("retry", { group: group.id }))}>
            Try again
          </button>
        </p>
      )}
      {group.keys && (
        <p className="banner calm">
          Getting the group’s keys{" "}
          <progress
            aria-label="Getting the group’s keys"
            value={group.keys[0]}
            max={group.keys[1]}
          />
        </p>
      )}
      {group.delayed > 0 && (
        <p className="banner" role="status">
          <TriangleAlert size={22} /> {count(group.delayed, "message")} will be shown once a member
          that has the keys is online.
        </p>
      )}
      <Timeline {...{ group, at, sent, posting, onward }} onChoose={setChosen} />
      {isLeaveQueued(group) ? (
        <p className="closed" role="status">
          <UserX /> {leaving(group)}
        </p>
      ) : group.successor || group.leftOut ? (
        <Restarted group={group} />
      ) : group.direct === "ended" ? (
        <DirectEnd me={me} group={group} />
      ) : group.historyOnly ? (
        <p className="closed">
          <UserX /> {HISTORY_ONLY}
        </p>
      ) : !isIn(group) ? (
        <p className="closed alarm" role="alert">
          <UserX /> You are no longer in this group. You keep what you have, but cannot read or send
          anything new.
        </p>
      ) : posting ? (
        <Composer group={group} onSent={() => setSent(sent + 1)} />
      ) : (
        !me.rejection && (
          <p className="closed">
            <Megaphone /> Only admins can post here.
          </p>
        )
      )}
      {!posting && <Leftover group={group.id} />}
      {chosen && (
        <Actions
          group={group.id}
          message={chosen}
          admin={isAdmin(me, group)}
          posting={posting}
          isBarred={isIn(group) && !may(me, group, "post") && !group.leftOut}
          onDirect={group.direct ? undefined : () => attempt(openDirect(me, chosen.from))}
          onIntent={begin}
          onClose={() => setChosen(null)}
        />
      )}
    </>
  );
}
