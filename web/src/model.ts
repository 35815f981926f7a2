// What the page, the worker and the Rust core (crates/web) say to each other.

import type { AdminsOnly, Group, Listing, Member, Overview, People, Row, Stretch } from "./views";
import type { Ratchet, Receipts, Sealed } from "./wal";

export type * from "./views";

export type Bytes = Uint8Array<ArrayBuffer>;

export type Rule = keyof AdminsOnly;

export type Message = Extract<Row, { kind: "message" }>;
export type Notice = Exclude<Row, { kind: "message" }>;
/** An errand that failed, or whose end is not known. It has a text if it was a message. */
export type Failure = Extract<Row, { kind: "failed" | "unknown" }>;

/** Of an upload or download that is under way. */
export type Progress = [doneBytes: number, totalBytes: number] | null;

/** A part of a text, as `slice` takes it. */
export type Span = [start: number, end: number];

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
  /** Each of these names that is another spelling of a member's handle or of one of `handles`. */
  respell(_: {
    people: string[];
    group?: string;
    handles: string[];
  }): [name: string, handle: string][];
  /** Each of these groups whose draft belongs in another. */
  onward(_: { groups: string[] }): [from: string, to: string][];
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
/** Names a backup, a restore or an export. */
export interface Job {
  job: number;
}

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
  prepareToSend(_: In): void;
  dismissFailure(_: In): void;
  dismissUnadded(_: In): void;
  leave(_: In): void;
  clear(_: In): void;
  confirm(_: In<{ number: number }>): void;
  accept(_: In): void;
  decline(_: In): void;
  declineFrom(_: { account: string }): void;
  block(_: { account: string; person: string }): void;
  unblock(_: { account: string }): void;
  retry(_: In): void;
  restart(_: In): void;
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
  dismissLoss(_: object): void;
  /** Each of these three begins a job, and ends any other. The next two fail for one that has ended. */
  beginBackup(_: Job & { passphrase: string }): void;
  beginRestore(_: Job & { file: Blob; passphrase: string }): void;
  beginExport(_: Job & In): void;
  /** Goes on with it, and once it is done says how many messages it has dealt with. */
  step(_: Job): { messages: number; omissions: string[] } | null;
  /** The file's next bytes. */
  takeMade(_: Job): Bytes;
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
  | { news: "newLog"; ratchet: Ratchet; receipts: Receipts }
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
