// What the page, the worker and the Rust core (crates/web) say to each other.

import type { Ratchet, Sealed } from "./wal";

export type Bytes = Uint8Array<ArrayBuffer>;

export interface Overview {
  person: string;
  device: string;
  federation: string;
  /** The relay that serves it. One that is stalled does not. */
  relay: string | null;
  enrolled: boolean;
  /** Why the relays will not have this device. */
  rejection: string | null;
  /** Why it cannot connect until the app or the relays have been updated. */
  versionMismatch: string | null;
  /** Whether the rejection is a verdict on its invitation, so that erasing the device loses nothing. */
  invitationRefused: boolean;
  /** Whether that is because it has been revoked or has expired. */
  revoked: boolean;
  /** Whether it is to be erased once the relays have revoked it. */
  erasing: boolean;
  /** What was queued then, and has failed. */
  undone: string[];
  /** Why its revocation is not being sent, if only the user can change that. */
  obstacle: string | null;
  /** Goes up whenever the history changes. */
  applied: number;
  /** Whether something is waiting for room on the relays' disks. */
  relaysFull: boolean;
  /** Goes up whenever words are erased. Any that the page has kept must then be checked. */
  erasures: number;
  displayName: string;
  /** Why a new one was refused, until the user has dismissed that. */
  nameRefusal: string | null;
  /** Whether a later invitation was used before this device’s, until the user has dismissed that. */
  passedOver: boolean;
  /** The groups that wait for a member to add this device. The adder may be unknown, and empty. */
  awaited: { id: string; adder: string }[];
  /** The person's valid devices, each with the invitation that it used. */
  devices: OwnDevice[];
  /** Each is a device that has joined the account, or null if the relays rewrote its list. */
  announcements: { device: string | null }[];
  /** The people who are blocked. */
  blocks: { account: string; person: string }[];
  /** Whether the user wants notifications, once they have said. */
  notifying: boolean | null;
  /** What messages and copies of files take, and may take. */
  storedBytes: number;
  /** How much of that is copies of files, which a limit deletes first. */
  copiesBytes: number;
  limitBytes: number | null;
  push: Push;
  groups: Summary[];
}

export interface Push {
  /** The federation's VAPID key, if it has one and a relay has been reached. */
  key: number[] | null;
  /** Whether the last relay that was reached had none. */
  lacksKey: boolean;
  /** If there are any, that relay pushes only to these hosts and their subdomains. */
  hosts: string[];
  /** Whether the relays have found that they may not contact the subscription’s service. */
  forbidden: boolean;
  status: "off" | "pending" | "on" | "dropped";
  /** Why the relays dropped the subscription. */
  why: string | null;
}

export interface OwnDevice {
  device: string;
  invitation: string;
  /** What the user calls it, on this device. */
  name: string | null;
  enrolledMs: number;
  revoking: boolean;
}

export interface Summary {
  id: string;
  /** How it stands, if it is a direct conversation. Its name is then the other person's handle. */
  direct: "open" | "awaiting_peer" | "awaiting_seat" | "ended" | null;
  /** That person's account. */
  peer: string | null;
  name: string;
  /** What whoever added this device calls the group, if no admin has signed that. */
  unverifiedName: string | null;
  status: "creating" | "joining" | "member" | "rejoining" | "unconfirmed" | "removed";
  /** Set if a stranger added this device, until the user answers. */
  request: { from: string; account: string; paused: boolean; days: number } | null;
  /** Why this group alone is making no progress. */
  trouble: string | null;
  /** How many messages wait for keys that another member must give. */
  delayed: number;
  muted: boolean;
  unread: number;
  mentioned: boolean;
  /** How many messages, edits, deletions and reactions are queued. */
  unsent: number;
  /** The position of the latest message that has failed, until it is sent again or discarded. */
  failure: number | null;
  /** How many bytes have come of its tree, or of a large change of keys. */
  keys: [done: number, total: number] | null;
  backlog: [done: number, total: number] | null;
  last: Row | null;
}

export interface Group extends Summary {
  topic: string;
  people: number;
  devices: number;
  epoch: number | null;
  code: string | null;
  policy: Policy | null;
  /** Whether the relays will not have this device, so that nothing queued is going. */
  rejected: boolean;
  /** Whether one of this device's changes is under way. */
  changing: boolean;
  /** Whether a new name or topic is. */
  renaming: boolean;
  /** Whether the user has yet to dismiss a removal's failure. Until then no message is taken. */
  removalFailed: boolean;
  /** Set from when the user asks to leave. */
  leaving: boolean;
  /** Set once the relays have that, or the device has been removed. */
  departed: boolean;
  read: number;
  lifetimeS: number;
}

export type Rule = "add" | "remove" | "post";

export interface Policy {
  adminsOnly: Record<Rule, boolean>;
  admins: string[];
}

/** The first few of `count` people. */
export interface People {
  names: string[];
  count: number;
}

interface Placed {
  /** Whether it is in a direct conversation, whose notices are worded differently. */
  direct: boolean;
  position: number;
  timeMs: number;
}

/** A file, as its sender describes it. Only the name has been made safe. */
export interface Enclosure {
  name: string;
  mediaType: string;
  size: number;
  width: number;
  height: number;
  /** In base 64. */
  thumbnail: string | null;
}

/** Of an upload or download that is under way. */
export type Progress = [doneBytes: number, totalBytes: number] | null;

export interface Message extends Placed {
  kind: "message";
  from: string;
  mine: boolean;
  record: number | null;
  text: string | null;
  file: Enclosure | null;
  progress: Progress;
  deleted: boolean;
  /** Whether it was an admin who deleted it. */
  byAdmin: boolean;
  edited: boolean;
  /** Whether it shows an edit, deletion or reaction of the user's that is still queued. */
  changing: boolean;
  mentionsMe: boolean;
  /** Where its text mentions members. Only a chat's rows say. */
  mentions?: Span[];
  expiresMs: number | null;
  /** Whether it is to disappear, and its lifetime has yet to start. */
  unshown: boolean;
  isReply: boolean;
  answersDeleted: boolean;
  quote: { position: number; from: string; text: string } | null;
  reactions: [emoji: string, count: number][];
  myReaction: string | null;
}

/** A part of a text, as `slice` takes it. */
export type Span = [start: number, end: number];

/** What a message that was not sent must keep if it is sent again. Each is 0 if it had none. */
interface Again {
  replyTo: number;
  lifetimeS: number;
}

/** An errand that failed, or whose end is not known. It has a text if it was a message. */
export interface Failure extends Placed {
  kind: "failed" | "unknown";
  reason: string;
  text: string | null;
  file: Enclosure | null;
  /** Whether this device still has that file. */
  hasCopy: boolean;
  again?: Again;
  /** If it was an edit, the record of its message. */
  edits?: number;
}

export type Notice = Placed &
  (
    | { kind: "founded" | "rejoined" | "unconfirmed" }
    | { kind: "added" | "removed"; by: string | null }
    | {
        kind: "change";
        /** What somebody is known to have asked for. The lists below leave those people out. */
        additions: { by: string; joined: People; reserved: People }[];
        removals: { by: string; people: People }[];
        leavers: People;
        policyBy: string | null;
        joined: People;
        left: People;
        linked: People;
        unlinked: People;
        /** Those with a new device, those added with none, and those removed with none. */
        seated: People;
        reserved: People;
        struck: People;
        policy: Policy | null;
      }
    | { kind: "renamed"; by: string; name: string; topic: string }
    | Failure
    | { kind: "overtaken"; count: number }
    | { kind: "undecryptable"; from: string }
    | { kind: "partial" | "gap" | "delayed" | "alarm"; reason: string }
  );

export type Row = Message | Notice;

/** A stretch of a timeline. */
export interface Stretch {
  rows: Row[];
  earlier: boolean;
  later: boolean;
  /** What has no text is a reaction, an edit or a deletion. */
  unsent: {
    id: number;
    text: string | null;
    mentions: Span[];
    file: Enclosure | null;
    progress: Progress;
    /** Why it may not go yet, in words that follow "Waiting". */
    wait: string | null;
    /** Whether it waits for the user to finish correcting it. */
    correcting: boolean;
    cancellable: boolean;
    withdrawn: boolean;
  }[];
}

export interface Member {
  person: string;
  devices: number;
  admin: boolean;
}

export interface Listing {
  /** Why a whole handle cannot be added, in words that follow it. */
  absence: string | null;
  people: { person: string; account: string; displayName: string | null; devices: string[] }[];
  more: boolean;
  /** These two are for opening a direct conversation, if a whole handle was asked for. */
  generation: number;
  hasBlocked: boolean;
}

export interface Invitation {
  person: string;
  invitation: string;
  /** Whether it needs its passcode. */
  locked: boolean;
  /** Whether it is a recovery code, which revokes the person's other devices. */
  recovery: boolean;
  federation: string;
  regions: string[];
}

/** What is being written: its words, the message that it answers or edits, and its files. */
export const DRAFT_PARTS = ["draft", "intent", "tray"] as const;
export type DraftPart = (typeof DRAFT_PARTS)[number];
/** Each key begins with a group's id. */
export type Drafts = Record<DraftPart, Record<string, Bytes>>;

/** A file that is being sent. */
export interface Outgoing {
  /** Its key in the tray, if it was there. */
  key?: string;
  /** The same for all the files that are sent together. */
  album?: string;
  name: string;
  mediaType: string;
  content: Blob;
  width?: number;
  height?: number;
  thumbnail?: Bytes;
}

type In<T = unknown> = { group: string } & T;

/** These change nothing. */
export interface Queries {
  overview(_: object): Overview;
  group(_: In): Group | null;
  /** Asking has the device read ahead, if the backlog is long. */
  timeline(_: In<{ around: number | null }>): Stretch;
  /** The agreement codes of the latest epochs, from this one on. */
  codes(_: In<{ since: number }>): { epoch: number; code: string }[];
  members(_: In<{ filter: string; limit: number; also?: string[] }>): {
    people: Member[];
    found: number;
    total: number;
  };
  doubt(
    _: In<{ limit: number }>,
  ): { number: number; strangers: { person: string; device: string }[]; total: number } | null;
  presence(_: In<{ people: string[] }>): { present: string[]; absent: string[] };
  mention(_: In<{ after: number }>): number | null;
  /** The position of the message in a record. */
  locate(_: In<{ record: number }>): number | null;
  reactors(_: In<{ position: number }>): [emoji: string, people: People][];
  /** Those that are known. The rest, and any that are older than this, are looked up meanwhile. */
  names(_: { people: string[]; maxAgeMs: number }): [person: string, name: string][];
  search(_: { words: string; limit: number; group?: string }): {
    hits: { group: string; row: Message }[];
    more: boolean;
    /** What `Overview.applied` was when it began. */
    asOf: number;
    /** Whether it goes on when it is asked again. */
    partial: boolean;
  };
  groupsNamed(_: { words: string }): string[];
  /** `titles` are the numbers of the rows that were not read. */
  readList(_: { text: string }): { rows: { row: number; person: string }[]; titles: number[] };
  lacking(_: { device: string }): number;
  lookup(_: { person: string; prefix: boolean }): Listing;
  copy(_: { position: number }): Bytes | null;
  describe(_: { code: string }): Invitation;
}

/** Each is on disk by the time that it answers. */
export interface Commands {
  enrol(_: { code: string; passcode: string; region: number }): void;
  direct(_: { person: string; account?: string; generation?: number }): string;
  create(_: { name: string; people: string[]; announcements: boolean }): string;
  /**
   * `replaces` is the position of a failed message, which goes as this one is queued. If there is
   * none, the saved draft goes.
   */
  send(
    _: In<{ text: string; replyTo?: number | null; lifetimeS?: number; replaces?: number }>,
  ): void;
  /** The words go with the first. Says why not all were taken, if some were. */
  sendFiles(_: Args<"send"> & { files: Outgoing[] }): { taken: number; error?: string };
  /** Gives a queued text new words, if any. It waits until that is `done`. */
  correct(_: In<{ id: number; text?: string; done: boolean }>): void;
  discard(_: In<{ position: number }>): void;
  draft(_: { part: DraftPart; key: string; value: Bytes | null }): void;
  /**
   * Takes back a queued text or file. It is `sure` if no earlier copy of the device can have sent it.
   * A caption comes back unless another file has taken it over.
   */
  retract(_: In<{ id: number }>): { sure: boolean; caption: string };
  fetch(_: In<{ position: number }>): void;
  cancelFetch(_: { position: number }): void;
  react(_: In<{ record: number; emoji: string }>): void;
  edit(_: In<{ record: number; text: string; replaces?: number }>): void;
  delete(_: In<{ record: number }>): void;
  label(_: In<{ name: string | null; topic: string | null }>): void;
  add(_: In<{ people: string[] }>): void;
  remove(_: In<{ people: string[] }>): void;
  dismissFailure(_: In): void;
  leave(_: In): void;
  clear(_: In): void;
  confirm(_: In<{ number: number }>): void;
  accept(_: In): void;
  decline(_: In): void;
  declineFrom(_: { account: string }): void;
  block(_: { account: string; person: string }): void;
  unblock(_: { account: string }): void;
  retry(_: In): void;
  rotate(_: In): void;
  rule(_: In<{ rule: Rule; adminsOnly: boolean }>): void;
  admins(_: In<{ people: string[]; admin: boolean }>): void;
  /** Starts a disappearing message’s lifetime. */
  shown(_: In<{ position: number }>): void;
  sawMention(_: In<{ position: number }>): void;
  read(_: In<{ position: number }>): void;
  limit(_: { bytes: number | null }): null;
  mute(_: In<{ muted: boolean }>): void;
  lifetime(_: In<{ seconds: number }>): void;
  notify(_: { wanted: boolean }): void;
  subscribePush(_: { endpoint: string; p256dh: number[]; auth: number[]; appUrl: string }): void;
  unsubscribePush(_: object): void;
  /** The group that the user is looking at, whose backlog comes first. */
  openGroup(_: { group: string | null }): void;
  awake(_: { awake: boolean }): void;
  link(_: object): { code: string; passcode: string; invitation: string };
  dismiss(_: { device: string | null }): void;
  dismissName(_: object): void;
  dismissPassedOver(_: object): void;
  name(_: { name: string }): void;
  nameDevice(_: { device: string; name: string }): void;
  share(_: { device: string }): void;
  erase(_: object): void;
  keepDevice(_: object): void;
  revoke(_: { device: string }): void;
}

export type Calls = Queries & Commands;
export type Args<Name extends keyof Calls> = Parameters<Calls[Name]>[0];

/** The Web Lock of the tab that runs the device. */
export const DEVICE_LOCK = "hawser-device";

/** Whether this tab runs the device. */
export type Standing =
  | { is: "starting" | "elsewhere" | "empty" }
  | { is: "running"; offline: boolean }
  | { is: "unfit"; advice: string }
  | { is: "broken"; why: string; full?: boolean };

export interface Alert {
  news: "message";
  group: string;
  mention: boolean;
}

export interface Answer {
  news: "answer";
  ticket: string;
  value?: unknown;
  error?: string;
}

export type News =
  | Alert
  | Answer
  | { news: "changed" }
  | { news: "rejected"; why: string }
  | { news: "drafts"; drafts: Drafts }
  /** At a start, the worker asks for the write-ahead log, and then begins a new one. */
  | { news: "wantsLog" }
  | { news: "newLog"; ratchet: Ratchet }
  | { news: "standing"; standing: Standing };

/**
 * To wait for any other tab that has the device, to take it from one, to take it and wipe it, or to
 * take it and keep it off the network.
 */
export type Start = "wait" | "steal" | "erase" | "offline";

export type Order =
  | { order: "start"; how: Start; hadDevice: boolean }
  | { order: "network" }
  | { order: "shown" }
  | { order: "log"; records: Sealed[] }
  /** `logged` is the number of its record in the write-ahead log, if it has one. */
  | { order: "call"; ticket: string; name: keyof Calls; args: object; logged?: number };
