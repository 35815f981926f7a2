import { FileUp } from "lucide-react";
import { type ReactNode, useEffect, useRef, useState } from "react";
import { useQuery } from "../app/device";
import { count, some } from "../app/words";
import type { Overview } from "../model";
import { Avatar } from "./Avatar";
import { type Check, checkDirectory, readList } from "./list";
import { Name } from "./Name";
import { SearchBox } from "./Page";

export interface Picking {
  chosen: string[];
  onChange: (chosen: string[]) => void;
}

/**
 * A file may spell a handle in any case. This puts it right, for those of the `group` and those who are
 * `listed`, so that a person who is chosen is ticked, and is chosen only once.
 */
export function useHandles({ chosen, onChange }: Picking, listed: string[], group?: string) {
  const spellings = useQuery("respell", { people: chosen, handles: listed, group }, null);
  useEffect(() => {
    const handles = new Map(spellings);
    if (!chosen.some((it) => handles.has(it))) return;
    onChange([...new Set(chosen.map((it) => handles.get(it) ?? it))]);
  }, [spellings]);
}

/** Chooses people from the federation's directory. */
export function Picker({ me, ...picking }: Picking & { me: Overview }) {
  const [start, setStart] = useState("");
  const listing = useQuery("lookup", { person: start.trim(), prefix: true }, me.relay);
  const people = listing?.people.filter(({ person }) => person !== me.person);
  useHandles(picking, people?.map((it) => it.person) ?? []);
  return (
    <>
      <SearchBox label="Find people" value={start} onChange={setStart} />
      <Chosen {...picking} check={checkDirectory} />
      <div className="card">
        {people?.map(({ person, displayName, devices }) => (
          <Person
            key={person}
            person={person}
            name={displayName ?? undefined}
            hint={devices.length ? undefined : "No device yet"}
            {...picking}
          />
        ))}
        {people?.length === 0 && <p className="hint">No name begins so.</p>}
        {listing?.more && <p className="hint">There are more. Type more of the name.</p>}
        {!me.relay && <p className="hint">Finding people needs a connection.</p>}
      </div>
    </>
  );
}

/** Who is chosen so far, and a way to choose many at once. */
export function Chosen({ chosen, onChange, check }: Picking & { check: Check }) {
  const [problems, setProblems] = useState<string[]>([]);
  const latest = useRef<File>(null);
  useEffect(() => () => void (latest.current = null), []);
  useEffect(() => {
    if (chosen.length === 0) ((latest.current = null), setProblems([]));
  }, [chosen.length]);
  const read = async (input: HTMLInputElement) => {
    const file = input.files?.[0];
    if (!file) return;
    const isWanted = () => latest.current === file;
    latest.current = file;
    input.value = "";
    setProblems([]);
    try {
      const { rows, titles } = await readList(file);
      const unread = titles.map((row) => `Row ${row} is taken for a title, and is not read`);
      if (isWanted()) setProblems(unread);
      const people = rows.map(({ person }) => person);
      onChange([...new Set([...chosen, ...people])]);
      const causes = await check(people, isWanted);
      const found = rows.flatMap(({ row, person }, at) =>
        causes[at] ? `Row ${row}: "${person}" ${causes[at]}` : [],
      );
      if (isWanted()) setProblems([...unread, ...found]);
    } catch (error) {
      if (isWanted()) setProblems([`${file.name}: ${(error as Error).message}`]);
    }
  };
  return (
    <>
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
        <label
          className="button quiet"
          title="One handle a line, or CSV with a column headed “handle”"
        >
          <FileUp size={18} /> From a file
          <input
            type="file"
            accept=".txt,.csv,.tsv"
            className="unseen"
            onChange={(event) => read(event.target)}
          />
        </label>
      </div>
      {problems.length > 0 && (
        <div role="alert">
          <ul className="problems" tabIndex={0} aria-label="Problems in the file">
            {problems.map((problem) => (
              <li key={problem}>{problem}</li>
            ))}
          </ul>
        </div>
      )}
    </>
  );
}

export function Person(
  props: Picking & { person: string; name?: string; hint?: string; children?: ReactNode },
) {
  const { person, chosen, onChange } = props;
  const checked = chosen.includes(person);
  const toggle = () =>
    onChange(checked ? chosen.filter((it) => it !== person) : [...chosen, person]);
  return (
    <label className="item">
      <Avatar name={person} />
      <span className="lines">
        <Name person={person} name={props.name} />
        {props.hint && <small>{props.hint}</small>}
      </span>
      {props.children}
      <input type="checkbox" checked={checked} onChange={toggle} />
    </label>
  );
}
