import {
  AtSign,
  BellOff,
  Clock,
  HardDrive,
  MessageCirclePlus,
  ShieldAlert,
  SquarePen,
  TriangleAlert,
  UserPlus,
  Users,
} from "lucide-react";
import { useEffect, useState } from "react";
import { useQuery } from "../app/device";
import { sought } from "../app/direct";
import { drafts } from "../app/drafts";
import { useArrival } from "../app/focus";
import { hasDraft } from "../app/handover";
import { peers, useNames } from "../app/names";
import { go } from "../app/route";
import { useSearch } from "../app/search";
import { useSignal } from "../app/signal";
import { isSafariTab, persist, useEvictable } from "../app/storage";
import { count, opening, tamed, title, when } from "../app/words";
import { intents } from "../chat/intents";
import { trays } from "../files/trays";
import type { Overview, Summary } from "../model";
import { Avatar } from "../parts/Avatar";
import { Awaited } from "../parts/Awaited";
import { Outcomes } from "../parts/Backups";
import { Connection } from "../parts/Connection";
import { Given } from "../parts/Name";
import { NotificationOffer } from "../parts/Notifications";
import { SearchBox } from "../parts/Page";
import { Preview } from "../parts/Preview";
import { Empty } from "../parts/Splash";
import { toast } from "../parts/Toasts";
import { Hits } from "./Search";

/** Where the list stays beside an open screen, as in styles/screens.css. */
const WIDE = matchMedia("(min-width: 47.5em)");

interface Props {
  me: Overview;
  current?: string;
  /** Whether no other screen is open. */
  alone: boolean;
  /** Whether that is a search of one group. The device runs one search at a time. */
  searching: boolean;
}

export function Groups({ me, current, alone, searching }: Props) {
  const [words, setWords] = useState("");
  useEffect(() => void (searching && setWords("")), [searching]);
  const groups = [...me.unstarted.filter((it) => hasDraft(it.id)), ...me.groups];
  const names = useNames(peers(groups));
  return (
    <nav aria-label="Groups">
      <header className="bar">
        <a className="icon" href="#/devices" aria-label="You and your devices">
          <Avatar name={me.person} kind="small" />
        </a>
        <h1 {...useArrival(alone)}>{me.federation}</h1>
        <a className="icon" href="#/write" aria-label="Write to someone">
          <MessageCirclePlus />
        </a>
        <a className="icon" href="#/new" aria-label="New group">
          <SquarePen />
        </a>
      </header>
      <Connection me={me} groups={me.groups} />
      <Outcomes />
      <NotificationOffer me={me} />
      <Evictable />
      <SearchBox label="Search" value={words} onChange={setWords} />
      <div className="scroll">
        {words.trim() ? (
          <Results
            key={words.trim()}
            me={me}
            names={names}
            words={words.trim()}
            shown={alone || WIDE.matches}
          />
        ) : groups.length + me.awaited.length > 0 ? (
          <>
            {groups.map((group) => (
              <Line key={group.id} group={group} names={names} current={group.id === current} />
            ))}
            <Awaited me={me} />
          </>
        ) : (
          <Empty
            icon={Users}
            title="No groups yet"
            text={`Others can add you as “${me.person}”, and the group will appear here.`}
          >
            <a className="button primary" href="#/new">
              Start a group
            </a>
          </Empty>
        )}
      </div>
    </nav>
  );
}

function Evictable() {
  const ask = async () => (await persist()) || toast("Your browser still refuses.");
  const evictable = useEvictable();
  if (isSafariTab) {
    return (
      <p className="banner">
        <HardDrive size={18} />
        <span>
          This browser deletes your keys and messages if you stay away for seven days. Install
          Hawser from its Share menu. It starts empty, so then{" "}
          <a href="#/devices">link it as a new device</a>.
        </span>
      </p>
    );
  }
  return (
    evictable && (
      <p className="banner">
        <HardDrive size={18} />
        <span>
          If it runs short of room, your browser may delete your keys and messages. Install Hawser,
          or allow its notifications, to prevent that.
        </span>
        <button className="quiet" onClick={ask}>
          Ask it
        </button>
      </p>
    )
  );
}

/** How what the user has begun to write in a group opens, if there is any. */
function useDraft(group: string) {
  const typed = useSignal(drafts.of(group).typed).trim();
  const [intent, files] = [useSignal(intents.of(group).current), useSignal(trays.of(group).shown)];
  if (intent?.text !== undefined) return "an edit";
  return tamed(opening(typed)) || (files.length > 0 && count(files.length, "file"));
}

type Names = ReturnType<typeof useNames>;

function Line({ group, names, current }: { group: Summary; names: Names; current?: boolean }) {
  const { id, name, unread, muted, request } = group;
  const last = group.earlier ?? group.last;
  const warning = request?.paused && `Paused: messages come ${request.days / 2} days late`;
  const draft = useDraft(id);
  const given = group.peer && names.get(name);
  const percent = group.keys ? ` ${Math.floor((100 * group.keys[0]) / group.keys[1])}%` : "";
  const isNew = ["creating", "joining"].includes(group.status);
  const empty = isNew ? `Getting ready…${percent}` : "No messages";
  return (
    <a className="item line" href={`#/group/${id}`} aria-current={current ? "page" : undefined}>
      <Avatar name={name} kind={group.direct ? "group direct" : "group"} />
      <span className="lines">
        <span>
          <strong dir="auto">
            {request?.paused && !last ? `Request from ${request.from}` : title(group)}
            {given && (
              <>
                {" "}
                <Given name={given} />
              </>
            )}
          </strong>
          {group.direct && (
            <span className="tag">{group.direct === "ended" ? "Ended" : "Direct"}</span>
          )}
          {!group.direct && (group.successor || group.leftOut) && <span className="tag">Old</span>}
          {group.status === "unconfirmed" && (
            <ShieldAlert size={15} className="danger" role="img" aria-label="Not confirmed" />
          )}
          {group.request && <UserPlus size={15} role="img" aria-label="Request" />}
          {group.trouble && (
            <TriangleAlert
              size={15}
              className="danger"
              role="img"
              aria-label={group.frozen ? "Frozen" : "Held up"}
            />
          )}
          {muted && <BellOff size={15} role="img" aria-label="Muted" />}
          {last && <time>{when(last.timeMs)}</time>}
        </span>
        <span>
          {draft && !current && !warning ? (
            <small dir="auto">
              <b className="danger" dir="ltr">
                Draft:
              </b>{" "}
              {draft}
            </small>
          ) : last && !warning ? (
            <Preview row={last} />
          ) : (
            <small>{warning || empty}</small>
          )}
          {group.failure !== null && (
            <TriangleAlert size={15} className="danger" role="img" aria-label="Has a failure" />
          )}
          {group.unsent > 0 && (
            <span className="tag">
              <Clock size={12} /> {group.unsent} unsent
            </span>
          )}
          {group.mentioned && (
            <b className="badge">
              <AtSign size={14} role="img" aria-label="You are mentioned" />
            </b>
          )}
          {unread > 0 && (
            <b className={muted ? "badge muted" : "badge"}>
              {unread > 999 ? "999+" : unread}
              <span className="unseen"> unread</span>
            </b>
          )}
        </span>
      </span>
    </a>
  );
}

function Results(props: { me: Overview; names: Names; words: string; shown: boolean }) {
  const { me, names, words, shown } = props;
  const found = useSearch(me, words, shown);
  const named = useQuery("groupsNamed", { words });
  const groups = me.groups.filter(({ id }) => named?.includes(id));
  return (
    <>
      {groups.map((group) => (
        <Line key={group.id} group={group} names={names} />
      ))}
      {(groups.length === 0 || Boolean(found.hits?.length)) && <Hits me={me} {...found} />}
      <button className="item accent" onClick={() => (sought.set(words), go("write"))}>
        <MessageCirclePlus /> Look for a person by this name
      </button>
    </>
  );
}
