import {
  AtSign,
  BellOff,
  HardDrive,
  SearchX,
  ShieldAlert,
  SquarePen,
  TriangleAlert,
  UserPlus,
  Users,
} from "lucide-react";
import { useState } from "react";
import { useQuery } from "../app/device";
import { useArrival } from "../app/focus";
import { useSearch } from "../app/search";
import { isSafariTab, persist, useEvictable } from "../app/storage";
import { count, preview, title, when } from "../app/words";
import type { Overview, Summary } from "../model";
import { Avatar } from "../parts/Avatar";
import { Connection } from "../parts/Connection";
import { SearchBox } from "../parts/Page";
import { Empty } from "../parts/Splash";
import { toast } from "../parts/Toasts";
import { Shown } from "../parts/Shown";

/** Where the list stays beside an open screen, as in styles/screens.css. */
const WIDE = matchMedia("(min-width: 760px)");

interface Props {
  me: Overview;
  current?: string;
  /** Whether no other screen is open. */
  alone: boolean;
}

export function Groups({ me, current, alone }: Props) {
  const [words, setWords] = useState("");
  return (
    <nav aria-label="Groups">
      <header className="bar">
        <a className="icon" href="#/devices" aria-label="You and your devices">
          <Avatar name={me.person} kind="small" />
        </a>
        <h1 {...useArrival(alone)}>{me.federation}</h1>
        <a className="icon" href="#/new" aria-label="New group">
          <SquarePen />
        </a>
      </header>
      <Connection me={me} groups={me.groups} />
      <Evictable />
      <SearchBox label="Search" value={words} onChange={setWords} />
      <div className="scroll">
        {words.trim() ? (
          <Results me={me} words={words.trim()} shown={alone || WIDE.matches} />
        ) : me.groups.length > 0 ? (
          me.groups.map((group) => (
            <Line key={group.id} group={group} current={group.id === current} />
          ))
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

function Line({ group, current }: { group: Summary; current?: boolean }) {
  const { id, name, last, unread, muted, request } = group;
  const warning = request?.paused && `Paused: accept, or lose messages after ${request.days} days`;
  const empty = ["creating", "joining"].includes(group.status) ? "Getting ready…" : "No messages";
  return (
    <a className="item line" href={`#/group/${id}`} aria-current={current ? "page" : undefined}>
      <Avatar name={name} kind="group" />
      <span className="lines">
        <span>
          <strong>
            {request?.paused && !last ? `Request from ${request.from}` : title(group)}
          </strong>
          {group.status === "unconfirmed" && (
            <ShieldAlert size={15} className="danger" role="img" aria-label="Not confirmed" />
          )}
          {group.request && <UserPlus size={15} role="img" aria-label="Request" />}
          {group.trouble && (
            <TriangleAlert size={15} className="danger" role="img" aria-label="Held up" />
          )}
          {muted && <BellOff size={15} role="img" aria-label="Muted" />}
          {last && <time>{when(last.timeMs)}</time>}
        </span>
        <span>
          <small>{warning || (last ? preview(last) : empty)}</small>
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

function Results({ me, words, shown }: { me: Overview; words: string; shown: boolean }) {
  const { hits, showMore } = useSearch(me, words, shown);
  const named = useQuery("groupsNamed", { words });
  const groups = me.groups.filter(({ id }) => named?.includes(id));
  if (hits?.length === 0 && groups.length === 0) {
    return (
      <Empty
        icon={SearchX}
        title="Nothing found"
        text="Search looks only at what is on this device."
      />
    );
  }
  return (
    <>
      {groups.map((group) => (
        <Line key={group.id} group={group} />
      ))}
      {hits?.map(({ group, row }) => (
        <a key={row.position} className="item line" href={`#/group/${group}/at/${row.position}`}>
          <Avatar name={row.from} />
          {row.unshown && <Shown group={group} position={row.position} />}
          <span className="lines">
            <span>
              <strong>{me.groups.find(({ id }) => id === group)?.name}</strong>
              <time>{when(row.timeMs)}</time>
            </span>
            <span>
              <small>{preview(row)}</small>
            </span>
          </span>
        </a>
      ))}
      {showMore && (
        <button className="item accent" onClick={showMore}>
          These are the latest {count(hits!.length, "match", "matches")}. Show more
        </button>
      )}
    </>
  );
}
