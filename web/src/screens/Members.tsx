import { MessageCircle, UserPlus } from "lucide-react";
import { useEffect, useState } from "react";
import { call, useQuery } from "../app/device";
import { openDirect } from "../app/direct";
import { useNames } from "../app/names";
import { isAdmin, isIn, may } from "../app/rights";
import { absence, count, some } from "../app/words";
import type { Group, Overview } from "../model";
import { Avatar } from "../parts/Avatar";
import { FailedRemoval, Underway } from "../parts/Changes";
import { checkMembers } from "../parts/list";
import { Name } from "../parts/Name";
import { Page, SearchBox } from "../parts/Page";
import { Chosen, Person, useHandles } from "../parts/Picker";
import { Confirm } from "../parts/Sheet";
import { attempt } from "../parts/Toasts";

const PAGE = 100;
/** This screen shows no display name that was fetched longer ago. */
const NAMES_MS = 10 * 60_000;
/** The pause in typing after which the directory is searched. */
const TYPING_MS = 300;

/** Those whom the directory finds by these words. A large group's names are not all on the device. */
function useDirectory(me: Overview, words: string) {
  const [found, setFound] = useState({ words: "", people: [] as string[] });
  useEffect(() => {
    if (!words || !me.relay) return;
    const search = async () => {
      const { people } = await call("lookup", { person: words, prefix: true });
      setFound({ words, people: people.map((it) => it.person) });
    };
    const timer = setTimeout(() => search().catch(console.warn), TYPING_MS);
    return () => clearTimeout(timer);
  }, [words, me.relay]);
  return found.words === words ? found.people : [];
}

export function Members({ me, group }: { me: Overview; group: Group }) {
  const [filter, setFilter] = useState("");
  const [limit, setLimit] = useState(PAGE);
  const [chosen, setChosen] = useState<string[]>([]);
  const also = useDirectory(me, filter.trim());
  const list = useQuery("members", { group: group.id, filter, limit, also }, group.epoch);
  const names = useNames(
    list?.people.map((it) => it.person),
    NAMES_MS,
  );
  // Whoever has gone is unticked. A name that was never a member's stays, so that it is refused.
  const presence = useQuery("presence", { group: group.id, people: chosen }, group.epoch);
  const [known] = useState(new Set<string>());
  useEffect(() => list?.people.forEach(({ person }) => known.add(person)), [list]);
  useEffect(() => {
    presence?.present.forEach((person) => known.add(person));
    const gone = new Set(presence?.absent.filter((person) => known.has(person)));
    if (gone.size > 0) setChosen((chosen) => chosen.filter((person) => !gone.has(person)));
  }, [presence]);
  const choosing = may(me, group, "remove");
  const picking = { chosen, onChange: setChosen };
  useHandles(picking, [], group.id);
  const targets = { group: group.id, people: chosen };
  const act = async (command: Promise<void>) => (await attempt(command)) && setChosen([]);
  const admin = !chosen.every((person) => group.policy?.admins.includes(person));
  const isSpared = !isAdmin(me, group) && chosen.some((it) => group.policy?.admins.includes(it));
  const footer = chosen.length > 0 && (
    <>
      {isAdmin(me, group) && (
        <button onClick={() => act(call("admins", { ...targets, admin }))}>
          {admin ? "Make admin" : "Stop being admin"}
        </button>
      )}
      <Confirm
        className="primary danger"
        title={`Remove ${some(chosen)}?`}
        text="All their devices are removed. They keep what they have, and can read nothing that is sent afterwards."
        verb="Remove"
        disabled={chosen.includes(me.person) || isSpared}
        onConfirm={() => act(call("remove", targets))}
      >
        Remove {chosen.length}
      </Confirm>
    </>
  );
  if (list?.total === 0) {
    return (
      <Page title="Members" back={`group/${group.id}/details`}>
        <p className="banner calm" role="status">
          {!isIn(group)
            ? absence(group)
            : group.request
              ? "Its members are shown once you accept."
              : "Its members are shown once this device has the group’s keys."}
        </p>
      </Page>
    );
  }
  return (
    <Page
      title={list ? count(list.total, "member") : "Members"}
      back={`group/${group.id}/details`}
      footer={footer}
    >
      <SearchBox
        label="Search members"
        value={filter}
        onChange={(to) => (setFilter(to), setLimit(PAGE))}
      />
      {choosing && <Chosen {...picking} check={checkMembers(group.id)} />}
      {isSpared && (
        <p className="banner" role="status">
          Only admins can remove an admin.
        </p>
      )}
      {chosen.includes(me.person) && (
        <p className="banner" role="status">
          Nobody can be removed while you are among those chosen.
        </p>
      )}
      <FailedRemoval group={group} />
      <Underway group={group} />
      <div className="card">
        {may(me, group, "add") && !filter && (
          <a className="item accent" href={`#/group/${group.id}/add`}>
            <span className="avatar plain">
              <UserPlus size={20} />
            </span>{" "}
            Add people
          </a>
        )}
        {list?.people.map(({ person, devices, admin }) => {
          const hint = `${person === me.person ? "You · " : ""}${devices ? count(devices, "device") : "No device yet"}`;
          const tag = admin && <span className="tag">Admin</span>;
          // The button stands beside the label, which would otherwise belong to it and not to the checkbox.
          return (
            <div key={person} className="beside">
              {choosing ? (
                <Person name={names.get(person)} {...{ person, hint }} {...picking}>
                  {tag}
                </Person>
              ) : (
                <div className="item">
                  <Avatar name={person} />
                  <span className="lines">
                    <Name person={person} name={names.get(person)} />
                    <small>{hint}</small>
                  </span>
                  {tag}
                </div>
              )}
              {person === me.person ? (
                <span className="icon" />
              ) : (
                <button
                  className="icon"
                  aria-label={`Write to ${person}`}
                  onClick={() => attempt(openDirect(me, person))}
                >
                  <MessageCircle />
                </button>
              )}
            </div>
          );
        })}
        {list?.found === 0 && <p className="hint">No member has such a name.</p>}
        {list && list.found > limit && (
          <button className="item accent" onClick={() => setLimit(limit + PAGE)}>
            Show more of {list.found.toLocaleString()}
          </button>
        )}
      </div>
    </Page>
  );
}
