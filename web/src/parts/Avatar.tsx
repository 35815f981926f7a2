/** One of eight colours, always the same for a name. */
export function hue(name: string): string {
  let hash = 0;
  for (const letter of name) hash = (hash * 9 + letter.codePointAt(0)!) % 1009;
  return `hue-${hash % 8}`;
}

export function Avatar({ name, kind = "" }: { name: string; kind?: string }) {
  const initials = name.split(/[\s._-]+/, 2).map((word) => [...word][0] ?? "");
  return (
    <span aria-hidden className={`avatar ${kind} ${hue(name)}`}>
      {initials.join("")}
    </span>
  );
}
