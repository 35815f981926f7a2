import { LogOut, ShieldAlert, ShieldCheck } from "lucide-react";
import { useState } from "react";
import { call, useQuery } from "../app/device";
import { go } from "../app/route";
import { count } from "../app/words";
import type { Group } from "../model";
import { Avatar } from "../parts/Avatar";
import { Page } from "../parts/Page";
import { Confirm } from "../parts/Sheet";
import { Empty } from "../parts/Splash";
import { attempt } from "../parts/Toasts";

const PAGE = 50;
const AWAY =
  "This device was away, and nobody it knew here has been heard from since. A dishonest relay could have put a group of its own in its place, so nothing you write is sent yet.";

/** For a group that the device has come back to, and that nobody it knew has vouched for. */
export function Doubt({ group }: { group: Group }) {
  const [limit, setLimit] = useState(PAGE);
  const back = `group/${group.id}`;
  const doubt = useQuery("doubt", { group: group.id, limit }, `${group.epoch} ${group.status}`);
  const act = async (command: Promise<void>) => (await attempt(command)) && go(back);
  const footer = doubt && (
    <Confirm
      // A question about one group must not be taken for an answer about another.
      key={doubt.number}
      className="primary"
      title="Trust this group?"
      text="Everyone in it will be able to read what you send, including what is waiting now."
      verb="Trust it"
      onConfirm={() => act(call("confirm", { group: group.id, number: doubt.number }))}
    >
      I have checked
    </Confirm>
  );
  return (
    <Page title="Check this group" back={back} footer={footer}>
      {doubt === null && (
        <Empty
          icon={ShieldCheck}
          title="Nothing to check"
          text="No question about this group is open."
        />
      )}
      {doubt && (
        <>
          <div className="portrait">
            <span className="avatar plain large warning">
              <ShieldAlert size={40} />
            </span>
            <h2>Is this still {group.name}?</h2>
            <p>{group.restartWarning ?? AWAY}</p>
          </div>
          <p className="hint">
            {group.restartWarning
              ? "Nothing you write is sent until they are removed, or you trust this group."
              : "This ends by itself when a member you knew says anything. Or ask one, in person or on a call, and compare safety codes."}
          </p>
          <div className="card">
            <a className="item" href={`#/${back}/safety`}>
              <ShieldCheck /> Show the safety code
            </a>
            <Confirm
              className="item danger"
              title={`Leave ${group.name}?`}
              text="What is waiting will not be sent."
              verb="Leave"
              onConfirm={() => act(call("leave", { group: group.id }))}
            >
              <LogOut /> Leave group
            </Confirm>
          </div>
          <h3>
            {count(doubt.total, "device")} {group.restartWarning ? "in question" : "new to you"}
          </h3>
          <div className="card">
            {doubt.strangers.map(({ person, device }) => (
              <div key={device} className="item">
                <Avatar name={person} />
                <span className="lines">
                  <bdi>{person}</bdi>
                  <small>{device}</small>
                </span>
              </div>
            ))}
            {doubt.total > limit && (
              <button className="item accent" onClick={() => setLimit(limit + PAGE)}>
                Show more
              </button>
            )}
          </div>
        </>
      )}
    </Page>
  );
}
