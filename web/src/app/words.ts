// How things are put to people.

import type { Enclosure, Message, Notice, People, Rules, Row, Summary } from "../model";

const clock = new Intl.DateTimeFormat([], { hour: "numeric", minute: "2-digit" });
const calendar = new Intl.DateTimeFormat([], { weekday: "short", day: "numeric", month: "short" });

export const LIFETIMES = [
  [0, "Off"],
  [30, "30 seconds"],
  [3600, "1 hour"],
  [86_400, "1 day"],
  [604_800, "1 week"],
] as const;

export const HISTORY_ONLY =
  "This device has only this group’s earlier messages. It gets new ones once it is added.";

export const leaving = ({ direct }: Summary) =>
  `You are ${direct ? "ending this conversation" : "leaving this group"}. The relays have yet to confirm it.`;

const restarted = (isDirect: boolean) =>
  `This ${isDirect ? "conversation" : "group"} has been restarted, and goes on in a new one`;

/** Why the user has no seat there. */
export function absence({ direct, successor, leftOut, restart }: Summary) {
  if (successor) return `${restarted(Boolean(direct))}.`;
  if (leftOut) return restart!;
  return direct ? "This conversation has ended." : "You are no longer in this group.";
}

/** The service worker runs a new build only once no tab has the old one. */
export const HOW_TO_UPDATE = "To try again, close all of this app’s tabs and reopen it.";

export const count = (number: number, one: string, many = `${one}s`) =>
  `${number.toLocaleString()} ${number === 1 ? one : many}`;

export function size(bytes: number): string {
  if (bytes < 1024) return count(bytes, "byte");
  return bytes < 2 ** 20 ? `${Math.round(bytes / 1024)} kB` : `${(bytes / 2 ** 20).toFixed(1)} MB`;
}

/** Whether its sender says that it is a kind of picture that may be shown. */
export const isPhoto = (file: Enclosure) => /^image\/(jpeg|png|gif)$/.test(file.mediaType);

/** Laying out a run of marks takes time that grows as its square. UAX #15 also stops at 30. */
export const tamed = (text: string) => text.replace(/([\p{M}\p{Cf}]{30})[\p{M}\p{Cf}]+/gu, "$1");

/** Whether it has any character from the blocks that Unicode keeps for right-to-left scripts. */
export const hasRightToLeft = (text: string) =>
  /[\u0590-\u08ff\ufb1d-\ufdff\ufe70-\ufefc\u{10800}-\u{10fff}\u{1e800}-\u{1efff}]/u.test(text);

/** As much of a text as is laid out at once: 2,000 characters, and 100 lines. */
export function opening(text: string): string {
  const start = text.slice(0, 2000).split("\n", 100).join("\n");
  if (start.length === text.length) return text;
  // It ends between words if it can, and never inside a character.
  const space = Math.max(start.lastIndexOf(" "), start.lastIndexOf("\n"));
  if (text[start.length] === "\n") return `${start}\n`;
  return space > 1000 ? start.slice(0, space + 1) : start.replace(/[\ud800-\udbff]$/, "");
}

/** How a message's words begin, or else what it carries. */
export const gist = ({ text, file }: Pick<Message, "text" | "file">) =>
  (text && tamed(opening(text))) || (file && (isPhoto(file) ? "Photo" : file.name));

export const title = ({ name, unverifiedName, direct }: Summary) =>
  name ||
  (unverifiedName
    ? `Name not verified: ${unverifiedName}`
    : direct
      ? "New conversation"
      : "New group");

export const sentence = (text: string) =>
  `${text.charAt(0).toUpperCase()}${text.slice(1).replace(/\.$/, "")}.`;

/** A relay chooses the time, and may choose one that no calendar has. */
const date = (timeMs: number) => new Date(Math.min(timeMs, 8e15));

export const time = (timeMs: number) => clock.format(date(timeMs));

export const moment = (timeMs: number) =>
  date(timeMs).toLocaleString([], { dateStyle: "medium", timeStyle: "short" });

export const sameDay = (oneMs: number, twoMs: number) =>
  date(oneMs).toDateString() === date(twoMs).toDateString();

export function day(timeMs: number): string {
  if (sameDay(timeMs, Date.now())) return "Today";
  const yesterdayMs = new Date().setDate(new Date().getDate() - 1);
  return sameDay(timeMs, yesterdayMs) ? "Yesterday" : calendar.format(date(timeMs));
}

export const when = (timeMs: number) => (sameDay(timeMs, Date.now()) ? time : day)(timeMs);

export function names({ names, count: all }: People): string {
  const rest = all > names.length ? [count(all - names.length, "other")] : [];
  return new Intl.ListFormat("en-GB").format([...names, ...rest]);
}

export const some = (people: string[]) =>
  names({ names: people.slice(0, 4), count: people.length });

function rules({ adminsOnly, admins }: Rules): string {
  const who = (only: boolean) => (only ? "admins" : "anyone");
  const { post, add, remove } = adminsOnly;
  return `New rules: ${who(post)} can post, ${who(add)} can add, ${who(remove)} can remove. Admins: ${some(admins) || "none"}`;
}

const was = (people: People) => (people.count > 1 ? "were" : "was");

const IN_DIRECT: Partial<Record<Notice["kind"], string>> = {
  founded: "You started this conversation",
  added: "This conversation starts here on this device",
  removed: "This conversation has ended",
};

export function notice(row: Notice): string {
  if (row.restart) return restarted(row.direct);
  const own = row.direct && IN_DIRECT[row.kind];
  if (own) return own;
  switch (row.kind) {
    case "founded":
      return "You made this group";
    case "added":
      if (row.by === null) return "You were added. This device reads on from here";
      return `You were added by ${row.by}. Earlier messages are not shared`;
    case "rejoined":
      return "You have new keys, and can read on from here";
    case "unconfirmed":
      return "You came back to a group that nobody you knew had vouched for";
    case "removed":
      return `${row.by === null ? "" : `You were removed by ${row.by}. `}You are no longer in this group`;
    case "change":
      return [
        ...row.additions.flatMap(({ by, joined, reserved }) => [
          joined.count > 0 && `${names(joined)} joined, added by ${by}`,
          reserved.count > 0 &&
            `${names(reserved)} ${was(reserved)} added by ${by}, with no device yet`,
        ]),
        ...row.removals.map(({ by, people }) => `${names(people)} ${was(people)} removed by ${by}`),
        row.leavers.count > 0 && `${names(row.leavers)} left`,
        row.joined.count > 0 && `${names(row.joined)} joined`,
        row.seated.count > 0 && `${names(row.seated)} joined on a new device`,
        row.reserved.count > 0 &&
          `${names(row.reserved)} ${was(row.reserved)} added, with no device yet`,
        row.struck.count > 0 && `${names(row.struck)} ${was(row.struck)} removed`,
        row.left.count > 0 && `${names(row.left)} left or ${was(row.left)} removed`,
        row.linked.count > 0 && `A device of ${names(row.linked)} joined`,
        row.unlinked.count > 0 && `A device of ${names(row.unlinked)} left or was removed`,
        row.policy && rules(row.policy),
        row.policyBy !== null && `Set by ${row.policyBy}`,
      ]
        .filter(Boolean)
        .join(". ");
    case "renamed":
      return `${row.by} changed the name or topic. The name is “${row.name}”${row.topic && `, and the topic “${row.topic}”`}`;
    case "failed":
      return `Not ${row.text === null ? "done" : "sent"}: ${row.reason}`;
    case "partial":
      return `Done only in part: ${row.reason}`;
    case "unknown":
      return `Perhaps ${row.text === null ? "done" : "sent"}, but ${row.reason}`;
    case "overtaken":
      return `Those whom you removed will not get ${row.count} of your earlier messages`;
    case "undecryptable":
      return `A message from ${row.from} could not be decrypted`;
    case "gap":
      return `Messages are missing here: ${row.reason}`;
    case "delayed":
      return `Messages are delayed until a member that has their keys is online: ${row.reason}`;
    case "alarm":
      return `${row.is_loss ? "Frozen" : "A relay misbehaved"}: ${row.reason}`;
  }
}

/** Who sent a message, and how it begins. */
export function summary(row: Message): [who: string, text: string] {
  if (row.byAdmin) return ["", "An admin deleted a message"];
  const text = gist(row)?.slice(0, 200) ?? (row.deleted ? "Deleted a message" : "Sent something");
  return [row.mine ? "You" : row.from, text];
}

export const preview = (row: Row) =>
  row.kind === "message" ? summary(row).filter(Boolean).join(": ") : notice(row);
