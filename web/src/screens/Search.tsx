import { SearchX } from "lucide-react";
import { useSearch } from "../app/search";
import { count, title, when } from "../app/words";
import type { Group, Overview } from "../model";
import { Avatar } from "../parts/Avatar";
import { Page, SearchBox } from "../parts/Page";
import { Preview } from "../parts/Preview";
import { Empty } from "../parts/Splash";

interface Props {
  me: Overview;
  group: Group;
  words: string;
  onType: (words: string) => void;
}

export function GroupSearch({ me, group, words, onType }: Props) {
  return (
    <Page title={`Search ${title(group)}`} back={`group/${group.id}`}>
      <SearchBox label="Search this group" value={words} onChange={onType} />
      {words.trim() && (
        <GroupHits key={words.trim()} me={me} group={group.id} words={words.trim()} />
      )}
    </Page>
  );
}

function GroupHits({ me, group, words }: { me: Overview; group: string; words: string }) {
  return <Hits me={me} {...useSearch(me, words, true, group)} />;
}

/** What a search has found. Hits come and go at each key, so none may start a lifetime. */
export function Hits({
  me,
  hits,
  searching,
  showMore,
}: { me: Overview } & ReturnType<typeof useSearch>) {
  if (hits?.length === 0 && !searching) {
    return (
      <Empty
        icon={SearchX}
        title="Nothing found"
        text="Search looks only at what is on this device."
      />
    );
  }
  return (
    <>
      {hits?.map(({ group, row }) => (
        <a
          key={row.position}
          className="item line hit"
          href={`#/group/${group}/at/${row.position}`}
        >
          <Avatar name={row.from} />
          <span className="lines">
            <span>
              <strong dir="auto">{me.groups.find(({ id }) => id === group)?.name}</strong>
              <time>{when(row.timeMs)}</time>
            </span>
            <span>
              <Preview row={row.unshown ? { ...row, text: "A disappearing message" } : row} />
            </span>
          </span>
        </a>
      ))}
      {!hits && <p className="hint">Searching…</p>}
      {searching && <p className="hint">Looking further back…</p>}
      {showMore && (
        <button className="item accent" onClick={showMore}>
          These are the latest {count(hits!.length, "match", "matches")}. Show more
        </button>
      )}
    </>
  );
}
