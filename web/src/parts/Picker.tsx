import { FileUp } from "lucide-react";
import { type ReactNode, useState } from "react";
import { useQuery } from "../app/device";
import { count, some } from "../app/words";
import type { Overview } from "../model";
import { Avatar } from "./Avatar";
import { SearchBox } from "./Page";

export interface Picking {
  chosen: string[];
  onChange: (chosen: string[]) => void;
}

/** Chooses people from the federation's directory. */
export function Picker({ me, ...picking }: Picking & { me: Overview }) {
  const [start, setStart] = useState("");
  const listing = useQuery("lookup", { person: start.trim(), prefix: true }, me.relay);
  const people = listing?.people.filter(({ person }) => person !== me.person);
  return (
    <>
      <SearchBox label="Find people" value={start} onChange={setStart} />
      <Chosen {...picking} />
      <div className="card">
        {people?.map(({ person, displayName }) => (
          <Person key={person} person={person} hint={displayName ?? undefined} {...picking} />
        ))}
        {people?.length === 0 && <p className="hint">No name begins so. Capitals matter.</p>}
        {listing?.more && <p className="hint">There are more. Type more of the name.</p>}
        {!me.relay && <p className="hint">Finding people needs a connection.</p>}
      </div>
    </>
  );
}

/** Who is chosen so far, and a way to choose many at once. */
export function Chosen({ chosen, onChange }: Picking) {
  const read = async (input: HTMLInputElement) => {
    const lines = (await input.files?.[0]?.text())?.split("\n") ?? [];
    onChange([...new Set([...chosen, ...lines.map((line) => line.trim()).filter(Boolean)])]);
    input.value = "";
  };
  return (
    <div className="chosen">
      <small role="status">
        {chosen.length > 0
          ? `${count(chosen.length, "person", "people")}: ${some(chosen)}`
          : "Nobody chosen"}
      </small>
      {chosen.length > 0 && (
        <button type="button" className="quiet" onClick={() => onChange([])}>
          Clear
        </button>
      )}
      <label className="button quiet" title="A text file with one name a line">
        <FileUp size={18} /> From a file
        <input
          type="file"
          accept=".txt,.csv"
          className="unseen"
          onChange={(event) => read(event.target)}
        />
      </label>
    </div>
  );
}

export function Person(props: Picking & { person: string; hint?: string; children?: ReactNode }) {
  const { person, chosen, onChange } = props;
  const checked = chosen.includes(person);
  const toggle = () =>
    onChange(checked ? chosen.filter((it) => it !== person) : [...chosen, person]);
  return (
    <label className="item">
      <Avatar name={person} />
      <span className="lines">
        <bdi>{person}</bdi>
        {props.hint && <small>{props.hint}</small>}
      </span>
      {props.children}
      <input type="checkbox" checked={checked} onChange={toggle} />
    </label>
  );
}
