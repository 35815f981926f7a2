import { useState } from "react";
import { call, useQuery } from "../app/device";
import { beginWait, go } from "../app/route";
import { count, some } from "../app/words";
import type { Group, Overview } from "../model";
import { Page, Switch } from "../parts/Page";
import { Picker } from "../parts/Picker";
import { attempt } from "../parts/Toasts";

export function NewGroup({ me }: { me: Overview }) {
  const [name, setName] = useState("");
  // "Announcements only" leaves posting and adding to admins. It is off so that every member can
  // talk. Turn it on for a group that only carries notices. The gain was not measured, and no
  // journal entry covers it.
  const [announcements, setAnnouncements] = useState(false);
  const [people, setPeople] = useState<string[]>([]);
  const create = async () => {
    // Naming oneself brings one's other devices in.
    const plan = { name: name.trim(), people: [...people, me.person], announcements };
    setName("");
    const isWaiting = beginWait();
    const creating = call("create", plan).then((id) => isWaiting() && go(`group/${id}`));
    if (!(await attempt(creating))) setName(name);
  };
  const footer = (
    <button className="primary" disabled={!name.trim()} onClick={create}>
      Create group
    </button>
  );
  return (
    <Page title="New group" back="" footer={footer}>
      <label className="field">
        Name
        <input
          autoComplete="off"
          maxLength={60}
          placeholder="Berth 4, night shift"
          value={name}
          onChange={({ target }) => setName(target.value)}
        />
      </label>
      <div className="card">
        <Switch
          label="Announcements only"
          hint="Only admins can post or add people"
          checked={announcements}
          onChange={setAnnouncements}
        />
      </div>
      <Picker me={me} chosen={people} onChange={setPeople} />
    </Page>
  );
}

export function AddPeople({ me, group }: { me: Overview; group: Group }) {
  const [people, setPeople] = useState<string[]>([]);
  const present = useQuery("presence", { group: group.id, people })?.present ?? [];
  const add = async () => {
    const isWaiting = beginWait();
    const isTaken = await attempt(call("add", { group: group.id, people }));
    if (isTaken && isWaiting()) go(`group/${group.id}`);
  };
  const footer = (
    <button className="primary" disabled={people.length === 0} onClick={add}>
      Add {people.length > 0 ? count(people.length, "person", "people") : "people"}
    </button>
  );
  return (
    <Page title="Add people" back={`group/${group.id}/members`} footer={footer}>
      <p className="hint">
        They join with all their devices, and can read only what is sent afterwards.
      </p>
      <div role="status">
        {present.length > 0 && <p className="hint">Already in this group: {some(present)}</p>}
      </div>
      <Picker me={me} chosen={people} onChange={setPeople} />
    </Page>
  );
}
