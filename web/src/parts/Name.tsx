/** The handle comes first, so that no display name can push it out of sight or pass for it. */
export function Name({ person, name }: { person: string; name?: string }) {
  return (
    <span className="name">
      <bdi>{person}</bdi> {name && <Given name={name} />}
    </span>
  );
}

/** A display name. Put it after its handle. */
export const Given = ({ name }: { name: string }) => <bdi className="given">{name}</bdi>;
