import { KeyRound, ShieldCheck } from "lucide-react";
import { useEffect, useState } from "react";
import { call, useQuery } from "../app/device";
import type { Group } from "../model";
import { Page } from "../parts/Page";
import { attempt } from "../parts/Toasts";

/** The code on show stays while it is read aloud. Those of later epochs can be chosen. */
export function Safety({ group }: { group: Group }) {
  const latest = group.code ? { epoch: group.epoch!, code: group.code } : null;
  const [first, setFirst] = useState(latest);
  const [chosen, setChosen] = useState(latest);
  useEffect(() => (setFirst(latest), setChosen(latest)), [!latest]);
  const later = useQuery("codes", { group: group.id, since: first?.epoch ?? 0 }, group.code);
  const known = [first, chosen, ...(later ?? []), latest].filter((it) => it !== null);
  const codes = [...new Map(known.map((it) => [it.epoch, it])).values()].sort(
    (a, b) => a.epoch - b.epoch,
  );
  const { epoch, code } = chosen ?? group;
  return (
    <Page title="Safety" back={`group/${group.id}/details`}>
      <div className="portrait">
        <span className="avatar plain large">
          <ShieldCheck size={40} />
        </span>
        <h2>{group.code ? `Epoch ${epoch}` : "No keys"}</h2>
        <p>
          {group.code
            ? "Compare this code with another member’s, in person or on a call."
            : "This device does not hold the group’s keys at present."}
        </p>
      </div>
      {group.code && (
        <>
          <p className="code">
            {code!.split(" ").map((digits, index) => (
              <span key={index}>{digits} </span>
            ))}
          </p>
          {codes.length > 1 && (
            <label className="field">
              Keys have changed. Both of you choose the same epoch
              <select
                value={epoch!}
                onChange={({ target }) => setChosen(codes[target.selectedIndex])}
              >
                {codes.map(({ epoch }, index) => (
                  <option key={epoch} value={epoch}>
                    {epoch}
                    {index === codes.length - 1 && ", the latest"}
                  </option>
                ))}
              </select>
            </label>
          )}
          <p className="hint">
            If your epochs and codes match, you saw the same members and held the same keys in that
            epoch. If the epochs match and the codes do not, stop writing here and tell whoever runs
            your relays. The epoch goes up whenever members or keys change.
          </p>
          <div className="card">
            <button
              className="item"
              disabled={group.changing}
              onClick={() => attempt(call("rotate", { group: group.id }))}
            >
              <KeyRound />
              <span className="lines">
                Replace my key<small>Locks out anyone who has copied the old one</small>
              </span>
            </button>
          </div>
        </>
      )}
    </Page>
  );
}
