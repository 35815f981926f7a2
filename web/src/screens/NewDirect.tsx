import { ChevronRight } from "lucide-react";
import { useEffect } from "react";
import { useQuery } from "../app/device";
import { openDirect, sought } from "../app/direct";
import { useSignal } from "../app/signal";
import type { Overview } from "../model";
import { Avatar } from "../parts/Avatar";
import { Name } from "../parts/Name";
import { Page, SearchBox } from "../parts/Page";
import { attempt } from "../parts/Toasts";

/** Chooses one person to write to. */
export function NewDirect({ me }: { me: Overview }) {
  const typed = useSignal(sought);
  useEffect(() => () => sought.set(""), []);
  const start = typed.trim();
  const found = useQuery("lookup", { person: start, prefix: true }, me.relay);
  const listing = me.relay ? found : undefined;
  const people = listing?.people.filter(({ person }) => person !== me.person);
  const choice = (person: string, name?: string, hint?: string) => (
    <button key={person} className="item" onClick={() => attempt(openDirect(me, person))}>
      <Avatar name={person} />
      <span className="lines">
        <Name person={person} name={name} />
        {hint && <small>{hint}</small>}
      </span>
      <ChevronRight />
    </button>
  );
  return (
    <Page title="Write to someone" back="">
      <SearchBox label="Find people" value={typed} onChange={(to) => sought.set(to)} />
      <div className="card">
        {people?.map(({ person, displayName, devices }) =>
          choice(person, displayName ?? undefined, devices.length ? undefined : "No device yet"),
        )}
        {people?.length === 0 && <p className="hint">No name begins so.</p>}
        {listing?.more && <p className="hint">There are more. Type more of the name.</p>}
        {!me.relay && start && choice(start)}
        {!me.relay && (
          <p className="hint">
            With no connection, type the whole handle of someone in your groups.
          </p>
        )}
      </div>
    </Page>
  );
}
