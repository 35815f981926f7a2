import { Clock } from "lucide-react";
import { count, tamed } from "../app/words";
import type { Overview } from "../model";

/** The groups that the user belongs to, and that this device joins once a member connects. */
export function Awaited({ groups }: { groups: Overview["awaited"] }) {
  if (groups.length === 0) return null;
  return (
    <section aria-label="Groups that are waiting">
      <p className="banner">
        <Clock size={18} />
        <span>
          <strong>Waiting to join {count(groups.length, "group")}.</strong> Each opens, and shows
          its name, when one of its members next connects.
        </span>
      </p>
      {groups.map(({ id, adder }) => (
        <div key={id} className="item line">
          <span className="lines">
            <span>
              <strong>Group {id.slice(0, 8)}</strong>
            </span>
            <span>
              <small>{adder && `Added by ${tamed(adder)}. `}Waiting for a member</small>
            </span>
          </span>
        </div>
      ))}
    </section>
  );
}
