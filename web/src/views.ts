// Generated from crates/web/src/views.rs by its test. Do not edit.

/**
 * The device, its account and its groups.
 */
export type Overview = { person: string, device: string, federation: string,
/**
 * The relay that serves it. One that is stalled does not.
 */
relay: string | null, enrolled: boolean,
/**
 * Why the relays will not have this device.
 */
rejection: string | null,
/**
 * Why it cannot connect until the app or the relays have been updated.
 */
versionMismatch: string | null,
/**
 * Whether the rejection is a verdict on its invitation, so that erasing the device loses nothing.
 */
invitationRefused: boolean,
/**
 * Whether that is because it has been revoked or has expired.
 */
revoked: boolean,
/**
 * Or because they know nothing of it, as when they were restored from an earlier backup.
 */
forgotten: boolean,
/**
 * Whether it is to be erased once the relays have revoked it.
 */
erasing: boolean,
/**
 * What was queued then, and has failed.
 */
undone: Array<string>,
/**
 * Why its revocation is not being sent, if only the user can change that.
 */
obstacle: string | null,
/**
 * Whether something is waiting for room on the relays' disks.
 */
relaysFull: boolean,
/**
 * Whether the user wants notifications, once they have said.
 */
notifying: boolean | null, push: Push, exchange: Exchange,
/**
 * Why the relays refuse the history that it is sending, if they do.
 */
historyRefusal: string | null,
/**
 * Whether it can take a backup in.
 */
canRestore: boolean, groups: Array<Summary>,
/**
 * The direct conversations that have been opened, and in which nothing has been sent.
 */
unstarted: Array<Summary>, displayName: string,
/**
 * Why a new one was refused, until the user has dismissed that.
 */
nameRefusal: string | null,
/**
 * Whether a later invitation was used before this device's, until the user has dismissed that.
 */
passedOver: boolean,
/**
 * The groups that wait for a member to add this device.
 */
awaited: Array<AwaitedGroup>,
/**
 * The person's valid devices, each with the invitation that it used.
 */
devices: Array<OwnDevice>, announcements: Array<Announcement>,
/**
 * The people who are blocked.
 */
blocks: Array<Blocked>,
/**
 * Goes up whenever the history changes.
 */
applied: number,
/**
 * Goes up whenever words are erased. Any that the page has kept must then be checked.
 */
erasures: number,
/**
 * What messages and copies of files take, and may take.
 */
storedBytes: number,
/**
 * How much of that is copies of files, which a limit deletes first.
 */
copiesBytes: number, limitBytes: number | null, };

export type AwaitedGroup = { id: string, direct: boolean,
/**
 * It may be unknown, and empty.
 */
adder: string, };

export type Announcement = {
/**
 * A device that has joined the account, or null if the relays rewrote its list.
 */
device: string | null, };

export type Blocked = { account: string, person: string, };

export type Push = {
/**
 * The federation's VAPID key, if it has one and a relay has been reached.
 */
key: Array<number> | null,
/**
 * Whether the last relay that was reached had none.
 */
lacksKey: boolean,
/**
 * If there are any, that relay pushes only to these hosts and their subdomains.
 */
hosts: Array<string>,
/**
 * Whether the relays have found that they may not contact the subscription's service.
 */
forbidden: boolean, status: "off" | "pending" | "on" | "dropped",
/**
 * Why the relays dropped the subscription.
 */
why: string | null, };

export type OwnDevice = { device: string, invitation: string,
/**
 * What the user calls it, on this device.
 */
name: string | null, enrolledMs: number, revoking: boolean, };

/**
 * A line of the list of groups.
 */
export type Summary = { id: string,
/**
 * How it stands, if it is a direct conversation. Its name is then the other person's handle.
 */
direct: "open" | "awaiting_peer" | "awaiting_seat" | "ended" | null,
/**
 * That person's account.
 */
peer: string | null, name: string,
/**
 * What whoever added this device calls the group, if no admin has signed that.
 */
unverifiedName: string | null, status: "creating" | "joining" | "member" | "rejoining" | "unconfirmed" | "removed",
/**
 * Whether the device has only its earlier messages, and has never been in it.
 */
historyOnly: boolean,
/**
 * Set if a stranger added this device, until the user answers.
 */
request: GroupRequest | null,
/**
 * Why this group alone is making no progress.
 */
trouble: string | null,
/**
 * Whether it is frozen, and the user may restart it.
 */
mayRestart: boolean,
/**
 * Whether it is frozen at all. Any member may restart it once no admin is left.
 */
frozen: boolean,
/**
 * If its restart lacks a witness: the number that confirms it, and who would be in the new group.
 */
restartPlan: [number, string] | null,
/**
 * If a restart has made it unconfirmed: who may not belong there, and why.
 */
restartWarning: string | null,
/**
 * How its restart stands.
 */
restart: string | null,
/**
 * Whether it has been restarted, so far without this device.
 */
leftOut: boolean,
/**
 * The group that continues it.
 */
successor: string | null,
/**
 * If it has ended: the group in which its conversation goes on, unless that is only a request.
 */
next: string | null,
/**
 * How many messages wait for keys that another member must give.
 */
delayed: number, muted: boolean, unread: number, mentioned: boolean,
/**
 * How many messages, edits, deletions and reactions are queued.
 */
unsent: number,
/**
 * The position of the latest message that has failed, until it is sent again or discarded.
 */
failure: number | null,
/**
 * How many bytes have come of its tree, or of a large change of keys, and of how many.
 */
keys: [number, number] | null,
/**
 * The same for the records of its backlog.
 */
backlog: [number, number] | null, last: Row | null,
/**
 * A message of its earlier history, if that is to stand for it in the list.
 */
earlier: Row | null, };

export type GroupRequest = { from: string, account: string, paused: boolean,
/**
 * How long the relays keep a message.
 */
days: number, };

/**
 * The group that is open.
 */
export type Group = { topic: string, people: number, devices: number, epoch: number | null, code: string | null, policy: Rules | null,
/**
 * Whether the relays will not have this device, so that nothing queued is going.
 */
rejected: boolean,
/**
 * Whether one of this device's changes is under way.
 */
changing: boolean,
/**
 * Whether a new name or topic is.
 */
renaming: boolean,
/**
 * Whether the user has yet to dismiss a removal's failure. Until then no message is taken.
 */
removalFailed: boolean,
/**
 * Set from when the user asks to leave.
 */
leaving: boolean,
/**
 * Set once the relays have that, or the device has been removed.
 */
departed: boolean,
/**
 * Those whom this device's restart could not add, until the user has dismissed that.
 */
unadded: Array<string>,
/**
 * How many of its members' new devices could not be added before the user last wrote.
 */
passedBy: number, read: number, lifetimeS: number, id: string,
/**
 * How it stands, if it is a direct conversation. Its name is then the other person's handle.
 */
direct: "open" | "awaiting_peer" | "awaiting_seat" | "ended" | null,
/**
 * That person's account.
 */
peer: string | null, name: string,
/**
 * What whoever added this device calls the group, if no admin has signed that.
 */
unverifiedName: string | null, status: "creating" | "joining" | "member" | "rejoining" | "unconfirmed" | "removed",
/**
 * Whether the device has only its earlier messages, and has never been in it.
 */
historyOnly: boolean,
/**
 * Set if a stranger added this device, until the user answers.
 */
request: GroupRequest | null,
/**
 * Why this group alone is making no progress.
 */
trouble: string | null,
/**
 * Whether it is frozen, and the user may restart it.
 */
mayRestart: boolean,
/**
 * Whether it is frozen at all. Any member may restart it once no admin is left.
 */
frozen: boolean,
/**
 * If its restart lacks a witness: the number that confirms it, and who would be in the new group.
 */
restartPlan: [number, string] | null,
/**
 * If a restart has made it unconfirmed: who may not belong there, and why.
 */
restartWarning: string | null,
/**
 * How its restart stands.
 */
restart: string | null,
/**
 * Whether it has been restarted, so far without this device.
 */
leftOut: boolean,
/**
 * The group that continues it.
 */
successor: string | null,
/**
 * If it has ended: the group in which its conversation goes on, unless that is only a request.
 */
next: string | null,
/**
 * How many messages wait for keys that another member must give.
 */
delayed: number, muted: boolean, unread: number, mentioned: boolean,
/**
 * How many messages, edits, deletions and reactions are queued.
 */
unsent: number,
/**
 * The position of the latest message that has failed, until it is sent again or discarded.
 */
failure: number | null,
/**
 * How many bytes have come of its tree, or of a large change of keys, and of how many.
 */
keys: [number, number] | null,
/**
 * The same for the records of its backlog.
 */
backlog: [number, number] | null, last: Row | null,
/**
 * A message of its earlier history, if that is to stand for it in the list.
 */
earlier: Row | null, };

/**
 * A stretch of a timeline.
 */
export type Stretch = { rows: Array<Row>, earlier: boolean, later: boolean, unsent: Array<Pending>, };

/**
 * A queued message. One with no text is a reaction, an edit or a deletion.
 */
export type Pending = { id: number, text: string | null, mentions: Array<[number, number]>, file: Enclosure | null, progress: [number, number] | null,
/**
 * Why it may not go yet, in words that follow "Waiting".
 */
wait: string | null,
/**
 * Whether it waits for the user to finish correcting it.
 */
correcting: boolean, cancellable: boolean, withdrawn: boolean, };

export type Member = { person: string, devices: number, admin: boolean, };

/**
 * What the directory has found.
 */
export type Listing = {
/**
 * Why a whole handle cannot be added, in words that follow it.
 */
absence: string | null, people: Array<Listed>, more: boolean,
/**
 * These two are for opening a direct conversation, if a whole handle was asked for.
 */
generation: number, hasBlocked: boolean, };

export type Listed = { person: string, account: string, displayName: string | null, devices: Array<string>, };

/**
 * One item of a conversation.
 */
export type Row = {
/**
 * The entry that it began as.
 */
position: number,
/**
 * That entry's time.
 */
timeMs: number,
/**
 * Whether it is in a direct conversation, whose notices are worded differently.
 */
direct: boolean,
/**
 * Whether it shows an edit, deletion or reaction of the user's that is still queued.
 */
changing: boolean,
/**
 * Whether it is the [end of a seat](Item::is_restart) that went on in a restarted group.
 */
restart: boolean, } & ({ "kind": "message" } & MessageRow | Notice);

/**
 * A message as it now reads.
 */
export type MessageRow = {
/**
 * Its sender's handle.
 */
from: string,
/**
 * Whether that is the user, on any device.
 */
mine: boolean,
/**
 * Its place in the log, unless that lies in a gap.
 */
record: number | null,
/**
 * There is none if it is deleted, or of an unknown kind.
 */
text: string | null,
/**
 * The file that it carries.
 */
file: Enclosure | null,
/**
 * The bytes done and in all, while the app is downloading that.
 */
progress: [number, number] | null,
/**
 * Whether anybody has deleted it.
 */
deleted: boolean,
/**
 * Whether that was an admin.
 */
byAdmin: boolean,
/**
 * Whether its sender has changed it.
 */
edited: boolean,
/**
 * Whether it mentions the user.
 */
mentionsMe: boolean,
/**
 * Where each mention of a member starts and ends, in UTF-16 code units, if the app has marked them.
 */
mentions: Array<[number, number]>,
/**
 * When it disappears.
 */
expiresMs: number | null,
/**
 * Whether it is to disappear, and its lifetime has yet to start.
 */
unshown: boolean,
/**
 * Whether it answers another.
 */
isReply: boolean,
/**
 * Whether that one has been deleted.
 */
answersDeleted: boolean,
/**
 * That one, if the device has it.
 */
quote: Quote | null,
/**
 * Each emoji, with how many people chose it.
 */
reactions: Array<[string, number]>,
/**
 * The user's.
 */
myReaction: string | null, };

/**
 * A message that another answers.
 */
export type Quote = {
/**
 * Its row.
 */
position: number,
/**
 * Its sender's handle.
 */
from: string,
/**
 * Its beginning.
 */
text: string, };

/**
 * A file, as its sender describes it. Only the name has been made safe.
 */
export type Enclosure = {
/**
 * A name to save it under.
 */
name: string,
/**
 * Such as `image/png`.
 */
mediaType: string,
/**
 * In bytes.
 */
size: number,
/**
 * In pixels, or 0 if it is no picture.
 */
width: number,
/**
 * Likewise.
 */
height: number,
/**
 * A JPEG, in base 64.
 */
thumbnail: string | null, };

/**
 * Anything but a message. Each `by` and `from` is a handle, and each `reason` is fit to show.
 */
export type Notice = { "kind": "founded" } | { "kind": "added", by: string | null, } | { "kind": "rejoined" } | { "kind": "change" } & Change | { "kind": "removed", by: string | null, } | { "kind": "renamed", by: string, name: string, topic: string, } | { "kind": "failed" } & Unsent | { "kind": "unknown" } & Unsent | { "kind": "partial", reason: string, } | { "kind": "overtaken", count: number, } | { "kind": "undecryptable", from: string, } | { "kind": "gap", reason: string, } | { "kind": "delayed", reason: string, } | { "kind": "unconfirmed", } | { "kind": "alarm", reason: string, is_loss: boolean, };

/**
 * What one commit did to a group's people and rules.
 */
export type Change = {
/**
 * What somebody is known to have asked for. The other lists leave those people out.
 */
additions: Array<Addition>,
/**
 * Likewise.
 */
removals: Array<Removal>,
/**
 * Those who left of their own accord.
 */
leavers: People,
/**
 * Those who are new.
 */
joined: People,
/**
 * Those who left or were removed.
 */
left: People,
/**
 * Members who have linked a device.
 */
linked: People,
/**
 * Members who have lost one, and stay.
 */
unlinked: People,
/**
 * Members who have a new device by an invitation or a recovery code.
 */
seated: People,
/**
 * Those who were added with no device.
 */
reserved: People,
/**
 * Everybody who was, asked for or not.
 */
allReserved: People,
/**
 * Those who were removed while they had none.
 */
struck: People,
/**
 * The new rules, if it set any.
 */
policy: Rules | null,
/**
 * Who chose them.
 */
policyBy: string | null, };

/**
 * Those whom one member had added.
 */
export type Addition = {
/**
 * That member's handle.
 */
by: string,
/**
 * All of them.
 */
people: People,
/**
 * Those with a device.
 */
joined: People,
/**
 * The rest.
 */
reserved: People, };

/**
 * Those whom one member had removed.
 */
export type Removal = {
/**
 * That member's handle.
 */
by: string,
/**
 * All of them.
 */
people: People, };

/**
 * A list of people, which may be cut short.
 */
export type People = {
/**
 * The first few handles, in order.
 */
names: Array<string>,
/**
 * How many there are.
 */
count: number, };

/**
 * Who may do what.
 */
export type Rules = {
/**
 * What is left to admins.
 */
adminsOnly: AdminsOnly,
/**
 * The handles of those who are in the group.
 */
admins: Array<string>,
/**
 * How many more the policy names.
 */
absentAdmins: number, };

/**
 * For each thing that members do, whether only admins may.
 */
export type AdminsOnly = { add: boolean, remove: boolean, post: boolean, };

/**
 * Something that the user asked for, which did not or may not have come about.
 */
export type Unsent = {
/**
 * Why.
 */
reason: string,
/**
 * Its words, if it was a message.
 */
text: string | null,
/**
 * Its file.
 */
file: Enclosure | null,
/**
 * What it must keep if it is sent again.
 */
again: Again | null,
/**
 * Whether the app still has that file.
 */
hasCopy: boolean,
/**
 * If it was an edit whose words the app has kept, the record of its message.
 */
edits: number | null, };

/**
 * The rest of a message that was not sent. Each is 0 if it had none.
 */
export type Again = {
/**
 * The record of the message that it answered.
 */
replyTo: number,
/**
 * How long it was to last.
 */
lifetimeS: number, };

/**
 * How history between a device and its siblings stands, for the user.
 */
export type Exchange = {
/**
 * Whether this device has history that has yet to reach the relays.
 */
sending: boolean,
/**
 * Whether it has yet to fetch some, or a sibling has said that more is to come.
 */
receiving: boolean,
/**
 * Whether some could not be sent or fetched.
 */
lost: boolean, };
