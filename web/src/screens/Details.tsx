import { ChevronRight, LogOut, Pencil, ShieldCheck, Trash2, Users } from "lucide-react";
import { type FormEvent, useState } from "react";
import { call } from "../app/device";
import { drafts } from "../app/drafts";
import { usePeerName } from "../app/names";
import { isAdmin, isIn, isLeaveQueued } from "../app/rights";
import { beginWait, go } from "../app/route";
import { absence, count, HISTORY_ONLY, leaving, LIFETIMES } from "../app/words";
import { trays } from "../files/trays";
import type { Group, Overview, Rule } from "../model";
import { Avatar } from "../parts/Avatar";
import { Export } from "../parts/Backups";
import { Block } from "../parts/Block";
import { Underway } from "../parts/Changes";
import { Given } from "../parts/Name";
import { Page, Switch } from "../parts/Page";
import { Confirm, Sheet } from "../parts/Sheet";
import { attempt } from "../parts/Toasts";

const RULES: [Rule, string][] = [
  ["post", "Only admins can post"],
  ["add", "Only admins can add people"],
  ["remove", "Only admins can remove people"],
];

export function Details({ me, group }: { me: Overview; group: Group }) {
  const [editing, setEditing] = useState(false);
  const { id, policy, direct } = group;
  const noun = direct ? "conversation" : "group";
  const given = usePeerName(group);
  const admin = isAdmin(me, group);
  const forget = async () => {
    const isWaiting = beginWait();
    if (!(await attempt(call("clear", { group: id })))) return;
    drafts.of(id).type("");
    trays
      .of(id)
      .shown.get()
      .forEach((file) => trays.of(id).remove(file));
    if (isWaiting()) go("");
  };
  return (
    <Page title={direct ? "Direct conversation" : "Group details"} back={`group/${id}`}>
      <div className="portrait">
        <Avatar name={group.name} kind={direct ? "large" : "group large"} />
        <h2>{group.name}</h2>
        {given && (
          <p>
            <Given name={given} />
          </p>
        )}
        {group.topic && <p>{group.topic}</p>}
        {!direct && (admin || policy?.admins.length === 0) && (
          <button className="quiet" onClick={() => setEditing(true)}>
            <Pencil size={16} /> Edit name and topic
          </button>
        )}
      </div>
      {isLeaveQueued(group) ? (
        <p className="banner calm" role="status">
          {leaving(group)}
        </p>
      ) : isIn(group) ? (
        <>
          <div className="card">
            {!direct && (
              <a className="item" href={`#/group/${id}/members`}>
                <Users />
                <span className="lines">
                  Members
                  <small>
                    {count(group.people, "person", "people")}, on {count(group.devices, "device")}
                  </small>
                </span>
                <ChevronRight />
              </a>
            )}
            <a className="item" href={`#/group/${id}/safety`}>
              <ShieldCheck />
              <span className="lines">
                Safety<small>Check that you hold the same keys</small>
              </span>
              <ChevronRight />
            </a>
          </div>
          <div className="card">
            <Switch
              // crates/chat/src/preferences.rs says why muting and disappearing are off,
              // and when to turn them on.
              label="Mute"
              hint="You are still told when you are mentioned"
              checked={group.muted}
              onChange={(muted) => attempt(call("mute", { group: id, muted }))}
            />
            <label className="item">
              <span className="lines">
                Disappearing messages<small>For what you send from here</small>
              </span>
              <select
                value={group.lifetimeS}
                onChange={({ target }) =>
                  attempt(call("lifetime", { group: id, seconds: Number(target.value) }))
                }
              >
                {LIFETIMES.map(([seconds, name]) => (
                  <option key={seconds} value={seconds}>
                    {name}
                  </option>
                ))}
              </select>
            </label>
          </div>
          {!direct && (
            <>
              <h3>Rules{!admin && ", which admins set"}</h3>
              <div className="card">
                {RULES.map(([rule, label]) => (
                  <Switch
                    // `Policy` in crates/protocol/proto/hawser/v1/policy.proto says which rules are
                    // off, and why.
                    key={rule}
                    label={label}
                    checked={policy?.adminsOnly[rule] ?? false}
                    disabled={!admin || group.changing}
                    onChange={(adminsOnly) =>
                      attempt(call("rule", { group: id, rule, adminsOnly }))
                    }
                  />
                ))}
              </div>
            </>
          )}
          <Underway group={group} />
          <div className="card">
            <Confirm
              className="item danger"
              title={direct ? `End your conversation with ${group.name}?` : `Leave ${group.name}?`}
              text={
                direct
                  ? "It ends on all your devices and theirs, which keep its messages. Either of you can start a new one."
                  : "This device keeps its messages, and gets no more. Your other devices stay in the group."
              }
              verb={direct ? "End it" : "Leave"}
              onConfirm={() => attempt(call("leave", { group: id }))}
            >
              <LogOut /> {direct ? "End conversation" : "Leave group"}
            </Confirm>
          </div>
        </>
      ) : group.historyOnly && !direct ? (
        <p className="banner calm">{HISTORY_ONLY}</p>
      ) : (
        <p className={group.successor ? "banner calm" : "banner alarm"}>{absence(group)}</p>
      )}
      <div className="card">
        <Export group={group} />
        {group.departed ? (
          <Confirm
            className="item danger"
            title={`Take this ${noun} off your list?`}
            text={`Its messages and files are deleted from this device for good.${direct ? "" : " It comes back if you are added again."}`}
            verb="Delete it"
            onConfirm={forget}
          >
            <Trash2 /> Delete this {noun} here
          </Confirm>
        ) : (
          <Confirm
            className="item danger"
            title={`Delete this ${noun}’s messages?`}
            text="They and their files are deleted from this device for good. Other members keep theirs."
            verb="Delete them"
            onConfirm={() => attempt(call("clear", { group: id }))}
          >
            <Trash2 /> Delete messages here
          </Confirm>
        )}
      </div>
      {group.peer && !me.blocks.some((it) => it.account === group.peer) && (
        <Block account={group.peer} person={group.name} onBlocked={() => go("")} />
      )}
      {editing && <Relabel group={group} onClose={() => setEditing(false)} />}
    </Page>
  );
}

function Relabel({ group, onClose }: { group: Group; onClose: () => void }) {
  const [name, setName] = useState(group.name);
  const [topic, setTopic] = useState(group.topic);
  // Only what was edited is sent, so that another admin's change to the other half stands.
  const [shown] = useState(group);
  const edited = (text: string, was: string) => (text.trim() === was ? null : text.trim());
  const save = async (event: FormEvent) => {
    event.preventDefault();
    const edit = { name: edited(name, shown.name), topic: edited(topic, shown.topic) };
    const isSame = edit.name === null && edit.topic === null;
    if (isSame || (await attempt(call("label", { group: group.id, ...edit })))) onClose();
  };
  return (
    <Sheet title="Name and topic" onClose={onClose}>
      <form onSubmit={save}>
        <label className="field">
          Name
          <input
            required
            autoComplete="off"
            maxLength={60}
            value={name}
            onChange={({ target }) => setName(target.value)}
          />
        </label>
        <label className="field">
          Topic
          <input
            autoComplete="off"
            maxLength={190}
            value={topic}
            onChange={({ target }) => setTopic(target.value)}
          />
        </label>
        <small>The relays can see neither.</small>
        <button className="primary">Save</button>
      </form>
    </Sheet>
  );
}
