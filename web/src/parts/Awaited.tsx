import { Clock } from "lucide-react";
import { count, tamed } from "../app/words";
import type { Overview } from "../model";

/** The groups that the user belongs to, and that this device joins once a member connects. */
export function Awaited({ me: { awaited: groups, person } }: { me: Overview }) {
  if (groups.length === 0) return null;
  const directs = groups.filter((it) => it.direct).length;
  const kinds = [
    directs < groups.length && count(groups.length - directs, "group"),
    directs > 0 && count(directs, "conversation"),
  ];
  return (
    <section aria-label="Groups that are waiting">
      <p className="banner">
        <Clock size={18} />
        <span>
          <strong>Waiting to join {kinds.filter(Boolean).join(" and ")}.</strong> Each opens, and
          shows its name, when somebody who is in it next connects.
        </span>
      </p>
      {groups.map(({ id, adder, direct }) => (
        <div key={id} className="item line">
          <span className="lines">
            <span>
              <strong>
                {!direct
                  ? `Group ${id.slice(0, 8)}`
                  : adder && adder !== person
                    ? `A conversation from ${tamed(adder)}`
                    : "A direct conversation"}
              </strong>
            </span>
            <span>
              <small>
                {direct
                  ? "Waiting for the other person"
                  : `${adder && `Added by ${tamed(adder)}. `}Waiting for a member`}
              </small>
            </span>
          </span>
        </div>
      ))}
    </section>
  );
}
