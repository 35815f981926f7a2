import { KeyRound, ShieldCheck } from "lucide-react";
import { call } from "../app/device";
import type { Group } from "../model";
import { Page } from "../parts/Page";
import { attempt } from "../parts/Toasts";

export function Safety({ group }: { group: Group }) {
  return (
    <Page title="Safety" back={`group/${group.id}/details`}>
      <div className="portrait">
        <span className="avatar plain large">
          <ShieldCheck size={40} />
        </span>
        <h2>{group.code ? `Epoch ${group.epoch}` : "No keys"}</h2>
        <p>
          {group.code
            ? "Compare this code with another member’s, in person or on a call."
            : "This device does not hold the group’s keys at present."}
        </p>
      </div>
      {group.code && (
        <>
          <p className="code">
            {group.code.split(" ").map((digits, index) => (
              <span key={index}>{digits} </span>
            ))}
          </p>
          <p className="hint">
            If your epochs and codes match, you see the same members and hold the same keys. If the
            epochs match and the codes do not, stop writing here and tell whoever runs your relays.
            The epoch goes up whenever members or keys change.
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
