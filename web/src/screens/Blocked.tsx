import { type ReactNode, useState } from "react";
import { call, useQuery } from "../app/device";
import { count } from "../app/words";
import type { Overview } from "../model";
import { Avatar } from "../parts/Avatar";
import { Block, DeclineAll } from "../parts/Block";
import { Name } from "../parts/Name";
import { Page, SearchBox } from "../parts/Page";
import { attempt } from "../parts/Toasts";

/** The people whom the user has blocked, and how many requests of theirs remain. */
export function Blocked({ me }: { me: Overview }) {
  const [start, setStart] = useState("");
  return (
    <Page title="Blocked people" back="devices">
      <SearchBox label="Find someone to block" value={start} onChange={setStart} />
      {start.trim() ? (
        <Found me={me} start={start.trim()} onBlocked={() => setStart("")} />
      ) : (
        <div className="card">
          {me.blocks.map(({ account, person }) => {
            const requests = me.groups.filter((it) => it.request?.account === account).length;
            const hint =
              requests > 0 ? `Blocked, with ${count(requests, "request")} left` : "Blocked";
            return (
              <Entry key={account} person={person} hint={hint}>
                {requests > 0 && <DeclineAll {...{ account, person }} />}
                <button className="quiet" onClick={() => attempt(call("unblock", { account }))}>
                  Unblock
                </button>
              </Entry>
            );
          })}
          {me.blocks.length === 0 && <p className="hint">Nobody is blocked.</p>}
        </div>
      )}
    </Page>
  );
}

function Found({ me, start, onBlocked }: { me: Overview; start: string; onBlocked: () => void }) {
  const listing = useQuery("lookup", { person: start, prefix: true }, me.relay);
  const people = listing?.people.filter(({ person }) => person !== me.person);
  return (
    <div className="card">
      {people?.map(({ account, person, displayName }) => (
        <Entry key={account} person={person} hint={displayName}>
          <Block {...{ account, person, onBlocked }} />
        </Entry>
      ))}
      {people?.length === 0 && <p className="hint">No name begins so.</p>}
      {!me.relay && <p className="hint">Finding people needs a connection.</p>}
    </div>
  );
}

function Entry(props: { person: string; hint: string | null; children: ReactNode }) {
  return (
    <div className="item">
      <Avatar name={props.person} />
      <span className="lines">
        <Name person={props.person} />
        {props.hint && <small>{props.hint}</small>}
      </span>
      {props.children}
    </div>
  );
}
