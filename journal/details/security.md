# Security: the rarer cases, and what attacks cost

These passages left [SECURITY.md](../../SECURITY.md) when it was shortened for 0.2.0. They are not kept up to date, and where the two differ the guide is right.

Hawser is built so that a captured relay, by itself, reads nothing and forges nothing, and so that one faulty phone
cannot wedge 8,000. A relay that also has a stolen credential, or that serves the web app, can do more. This page says what is claimed, which test attacks each claim, and where the claims
stop. **Neither Hawser nor its MLS engine has had an outside audit.**
[docs/rfc9420.md](../../docs/rfc9420.md) holds both against each of the RFC's requirements.

## Who is trusted with what

A node that starts and finds no leader takes a newer list of nodes from any holder of a node's certificate that it does not know to be removed,
so guard the folder of a node that is certified but not yet added as you would a member's. A removed node's key can make a cold start wait, until that node is declared dead.

Nodes trust each other: replication survives crashes, not lies. One captured node can stall or fork the
cluster, and is then a lying relay like any other.

## What a relay sees

| It sees | It does not see |
|---|---|
| Each person's handle, display name and devices, and the addresses that they connect from | Any plaintext |
| Each group's members, policy and admins, every change to them, and when its name or topic changes | A group's name or topic |
| Who sends to which group, when, and the length to within 32 bytes | Any group secret or private key |
| Whom each person has blocked, and which groups they keep or have yet to answer | |
| Who is online, whether their app is in view, and how far each has been sent | |
| Which messages ask for or give the secrets of missed epochs | |
| Which messages are worth a [push](../../SECURITY.md#push), and so are not reactions, edits or deletions, and whom they mention | |
| Of a device that subscribes to push: its endpoint, and its muted and unaccepted groups | |
| Which messages have files, their exact sizes, and who fetches them | A file's name, type, thumbnail or content |

Every enrolled device can list the directory of people. Tests:
`everything_survives_every_relay_being_killed_and_no_disk_holds_plaintext`, and every run of
[`hawser-load`](../../docs/load.md#beyond-the-record), which searches disks, logs and traffic for plaintexts and secrets.

## Accounts

A person is an account, with a random id. Admin rights, removals and quotas go by that id. Each account has a
hash-chained list of its devices, and a certificate counts only while that list shows its device as valid. The relay
and devices run [the same rules](../../crates/protocol/src/account/rules.rs) on it. [The journal](../decisions/accounts-are-device-lists.md) has the design.

**Who may do what** for an account:

| | The authority | An open invitation | A valid device of the account | A dead credential | Any other device | A relay |
|---|---|---|---|---|---|---|
| Create it, invite a device, cancel an invitation, off-board it | Yes | | | | | |
| Enrol a device | | Once | | | | |
| Link a device, which makes an open invitation | | | Yes | | | |
| Renew a device | | | Itself | | | |
| Set the display name | | | Yes | | | |
| Revoke a device | Yes | A recovery code ends them all | Yes | | | |
| Expire a device | | | | | | After its term |
| Connect, send, commit, stock key packages, or be added to a group | | | Yes | | | |
| Use its admin rights, or sign a Removal or an Addition in its name | | | Yes | | | |
| Add its devices to a group, or remove them | | | Yes | | If the group's policy allows | |
| Add the device of a new invitation to a group that the account is in | | | Yes | | Yes | |
| Remove a device that has ended from a group | | | Yes | | Yes | |

A [clerk](../../SECURITY.md#clerks) has some of the authority's rights. An empty cell means no. A *dead credential* is an invitation that is used, expired or cancelled; a device that is revoked or
expired; anything of an off-boarded account; and any link or certificate that is made with one of these, or that a device made before it died.
A revocation that a list has taken stands, even if its signer is revoked later.

**Not prevented.** The directory keys of a majority of the nodes, with a dead credential, can have a thief's device added in that person's name, except by a device that has seen the true list.
A removed node's key still counts, so destroy its `directory.key`. One captured relay can do the following:

- It can hold true answers back, and so have a device added for up to 70 minutes after its revocation.
- As a leader it can send the other nodes a snapshot in which a dead credential is alive. Only those that had seen it end refuse to attest that (open bug [A25](../bugs/a25-a-captured-relay-can-revive-a-revoked-phone.md)).
- With a dead credential, it can put a false revocation in a group's log (open bug [N61](../bugs/n61-a-relay-had-an-honest-phone-evicted.md)).
- It can say that a device has expired once the first term, which the authority signed, is over. The device raises an alarm if it is shown that commit.
- Until each sender's [daily check](../decisions/senders-recheck-members-daily.md), it can hide a revocation from a group in which no member has seen it, or in which the only members that have may not post. It can also
  drop every message of the member that knows. A device remembers the latest 1,024 revocations.
- It can delay news of a new device for as long as it likes, by showing the owner's other devices nothing new.

With honest relays:

- A revocation is [confirmed only once every shard has acknowledged it](../decisions/shards-acknowledge-revocations.md), so none is while a shard has no leader.
- A valid device can have futile amendments of its own account logged, such as the revocation of an id that the list lacks. A deposed leader could not tell that from one that it has missed.
  An account gets 32 such entries at once, and then one a second. A valid revocation is never counted.
- No command lists links, and only the operator can cancel one, given its code (`the_operator_cancels_a_link_by_its_code`). Otherwise it is open until it is used, its time is up or its sponsor ends.

Look-alikes are those of Unicode's UTS 39, and a handle may have no mark that is drawn over its like, such as a dot above an `i`. It may not mix directions of writing. Case is folded. [A few letters](../bugs/a23-handles-that-are-drawn-alike.md) cannot be, and must be capitals at the start of a word and small elsewhere. Handles that merely differ little, such as `ada` and `adda`, are both allowed.

### The roll and recovery codes

A group has a [roll](../../docs/protocol.md#the-roll) of accounts. Any member adds one device for each new invitation of an account on it, with nobody's approval, and all are shown that.
The authority numbers an account's invitations, and the roll remembers the highest that it has seen.

**A stolen recovery code** makes its thief that person, with all her groups and roles, and cuts off her own devices, which is how she finds out. He reads nothing from before, and stays until the operator revokes his devices.
Any other stolen invitation gives him the same but for the cutting off, and her devices announce him. A new recovery code cancels the last.

- Until it is revoked, a stolen phone can leave its owner's groups, or give up her roles. A recovery code does not undo that.
- While a group's only admin has no device, nobody else has her rights. Off-boarding her gives them to a successor.
- A new phone takes a group that its predecessor never saw for an ordinary one, unless its adder is blocked. That one is a request.

### Direct conversations

Relays see who has one with whom. While their disks are full, their answer to a Create shows a third whether it exists, and answers' timing is not equalised.

### Clerks

A clerk's key invites, cancels and revokes for the handles that begin with one prefix, until it expires or is revoked. It also gives an account its first display name.
It cannot off-board anyone, appoint a clerk, give nodes orders or change a group. No relay holds one, and members check its scope and expiry themselves.

**A stolen clerk's key** lets its thief cut off or become anybody in its scope, admins included. He is seated in all their groups with nobody's approval, and reads nothing from before. Their devices and groups are told.
[Revoke the clerk](../../docs/operations.md#clerks), and then each listed device that its owner does not know.

- Members do not learn that a clerk is revoked. A captured relay that also has its key seats nobody, but can still have devices in its scope removed from groups. So keep scopes narrow.
- With a captured relay, a member who has a clerk's key, even a revoked one, can reserve anybody's place under a wrong handle. That person cannot be added until it is removed.
- A clerk has seen the secret of each invitation that it made, as has whoever reads a roster's file of invitations.

## A hostile member

A relay cannot check a commit's encrypted parts. After a poisoned one, a victim rejoins and
[reseats](../decisions/reseat-after-poison.md) the rest: no operator, and no second commit for any epoch. Members
that were offline follow when they return. What could not be read is [delayed](../../SECURITY.md#delayed-messages-and-forward-secrecy), and that is shown with the name of the member that signed the commit.

The simulator also [draws attacks at random](../../docs/reliability.md#hostile-members-in-simulation), and holds honest members' progress to a bound:
`honest_members_keep_going_whatever_attackers_send`. In the latest soak one seed of 600 failed, on [N198](../bugs/n198-a-strangers-devices-overtook-a-rejoin.md). In a longer one, of an older commit, about one in a thousand failed.
Open bugs [H18](../bugs/h18-members-can-delay-slow-readers-and-senders.md), [N78](../bugs/n78-colluders-delay-a-change-by-a-second-each.md) and [N148](../bugs/n148-a-backlog-delays-the-first-change.md) still exceed that bound.

`hawser-load run workloads/siege.toml --attack KIND` plays an attack on a running group of 8,000. The goals are a delivery p99 under 2 s, the attacker's removal
within 3 s, and an excess p99 under 100 ms in other groups. [Seven attacks of eight](../decisions/attacks-are-drawn-from-a-grammar.md#at-8000-members) meet all three.
**`large-messages` misses the last:** each message of the largest size that the rate limit lets through delays other groups by about 0.6 s.

An operator can [see a halted group and resume it](../../docs/operations.md#halted-groups): `an_operator_sees_why_a_group_is_blocked_and_resumes_it_without_a_key`.

**At 8,000 members** the goal is 30 s from the sending of the commit until every member that is online has keys again. Each row is
`hawser-load run workloads/poison.toml --poison 5 --spoil PART`, with `poison-welcome.toml` for the last two, where the commit adds 40 devices.

| Part spoilt | Cut off while online | Had keys again in | Offline, and followed on returning |
|---|---|---|---|
| `membership-tag` | 3,227 | 13.2 s | 4,773 |
| `confirmation-tag` | 3,227 | 12.7 and 16.9 s | 4,773 |
| `path-secrets` | 1,581 | 12.1 and 14.4 s | 2,323 |
| `welcome`, after which each newcomer rejoins by itself | 14 | 9.8 s | 26 |
| `group-info`, and the Welcome, so that a newcomer rejoins by it | 3,241 | 24.9 s | 4,799 |

Those runs were made while the messages of a gap were still lost, and every other promise held. Now that [they are owed](../../docs/checker.md#poison), every row has held again, in 11 to 22 s. On a saturated machine two rows
took minutes, and **`path-secrets` twice did not finish in time** ([the runs](../runs/checking-that-poison-loses-nothing.md)). The table's runs shared a 32-core machine
whose load was 200 to 400, or 35 to 89 for the last two rows. [Another run](../decisions/reseats-need-evidence.md) of the last row took 32.0 s. Links had no limit on bandwidth, and each member downloads about 6 MB.
The phones' side was saturated, so other groups' messages to those phones waited too, 3.7 to 6.1 s at p99 in each row's first run.

- Only its victims know that a commit was poisoned, and they cannot prove it, so nobody is evicted. The suspect is [suspended](../decisions/suspensions-grow-with-accusers.md) for a time that doubles
  with each person who reports it: 2 s for two, 4 s for three, a minute for seven, and an hour for thirteen. None of its devices may commit meanwhile,
  except to carry out a departure that nobody else does, and that commit could be poisoned too. Other members commit its rotations and additions. This errs both ways:
  - Where few people are online, a poisoner can strike again within seconds, and each time delays their messages. The remedy is to remove it, or for an operator to suspend it.
  - Five or more people who lie together, if they are sixteen or half the group, hold up an honest person's rejoins, and her changes of policy after the first three, for 16 s or more, until an operator lifts that.
  - A rejoin that nobody can read may be the fault of the GroupInfo that it used, so both authors are suspended, each for half the reports. One member can have
    another suspended along with itself that way: for 4 s if seven people report it, and an hour if 26 do.
  - If a suspended person's device starts from a store that may be a copy, it cannot send for that time unless another member is online.
- A member that has no one-time key package left can still be kept out of a reseat, by a copy of its last resort's key in the tree. Its messages are delayed until it has rejoined.
- A bad Welcome causes no reseat. Each newcomer that it cuts off rejoins by itself, and its messages are delayed until then.
- Members cannot check another's grounds for a reseat, so one member and a relay together can reseat at will, for as long as that member stays.
- Within an hour of one reseat, the next needs that many reports. Until then victims rejoin one by one. The rations and suspensions are in the log, so a change of leader renews none.
- By default a group's creator is its admin, and only admins remove other people. A group that a program makes with `Policy::open()` lets any member remove any other.
- A member that may add others can have an honest one commit the addition. The log then holds no trace of who
  asked, so a commit's author is no evidence, and the apps do not name it. Where it matters who let someone in, leave adding to admins.
- A committer is charged for others' additions until half of its person's daily quota is gone, and for removals and repairs without limit.
- A member that adds a newcomer can withhold the group's name, until the newcomer's next commit. If release 0.1.0 set that name, it can also give an earlier one. Once the admin that signed such a name
  has left or been demoted, newcomers that others add see it as not verified, until an admin sets it again. They do not see such a topic at all.
- A member can make the others download as much as [its rate](../../docs/protocol.md#changing-keys-and-members) allows, and spend 2,000 key derivations for each of its devices and epochs, and four more a message.
  People who collude each have the burst, and a change of leader refills every bucket.
- Removals are never held back for long, so a stream of them leaves senders only 600 ms between commits, and now and then up to 5 s if one is starving. A sender whose round trip is longer still waits
  until it ends: up to 40 s for one person's 64 devices, or for as long as an admin, or two people where anyone may add, keep it up.
  If the stream keeps the group halted, a starving sender, or one that pretends, can delay a removal's confirmation by up to 15 s. The leader meanwhile takes only messages that were waiting before it.
  Revocations are not spaced at all, so one person's 63 spare devices can be spent on as many short halts. That person then adds none for four minutes.
- A member can spoil each of its commits for fewer people than it takes to suspend it. They rejoin each time, one a second, and
  get what is sent meanwhile late, though it must wait 1.5 s after each one's rejoin. The remedy is to remove that member, or for an operator to suspend it.
  A liar can use that wait too: each who reports an honest commit, and rejoins, delays its author's next by 1.5 s.
- Each person who wastes a turn delays a removal by up to one lease, about 400 ms, and after the first few by a quarter of that.
  If the removal's asker is online, it has the second turn.
- Anyone enrolled can add anyone to groups, and five people together can claim all 16 of a device's one-time key
  packages. The device is then added by its last resort, as in a reseat or by a person who has had their share, and
  replaces that key in about four hours. The last resort's secret is kept for months, so stealing it later opens the epochs until then.
  Whoever makes a device restock until it holds 1,000 secrets, or 3,900 with the leaf keys below, has the same effect until some of them expire, within 90 days.
- The relays keep commits, Welcomes and public trees for 760 days, and so show who was in each group for that long. A stolen device that has not been revoked can follow them to the messages that are still kept.
- Any member can reuse a key package that it has seen, so a one-time package's secret [outlasts its first Welcome](../bugs/m4-any-member-could-spend-a-key-package.md).
  It is erased when the device is connected two hours or more after that Welcome, and has no request unopened and no group paused. An unused one goes likewise after 90 days. Otherwise it goes with the
  first restocking after the Welcome has expired, which takes two years more. Stealing it before then opens the epochs from the addition until the device replaced its key.
  The private key of an erased package's leaf stays until the package has been expired for the retention period, for [delayed messages](../../SECURITY.md#delayed-messages-and-forward-secrecy). That is 90 days, or up to 760 for a last resort.
  Alone it opens nothing. With the secrets of the epoch before, such as a removed member has, it opens those same epochs.

## Delayed messages and forward secrecy

A victim of poison holds the messages that it cannot read, and any member that was there hands it those epochs' secrets. [The journal](../bugs/x3-a-poisoned-epoch-cannot-be-read.md) has the design.
For this, every device keeps each epoch's secret masked by the epoch before, or sealed to other members' leaves. It keeps that until every member has sent a message, committed or changed its key in
a later epoch and none is waiting, and for at most twice the retention period: 60 days, unless it is switched off then. A device that is removed shows no later epoch, so those since it last spoke are kept for all that time. All these tests are in memory.

**What it gives up.** Two attackers can read past messages that they could not read before, if they also have the ciphertexts, which relays keep for 30 days:

1. **The thief of a phone that has not been revoked** can rejoin as that phone, and ask. The window is the epochs after the phone's last message or change of key, which is about a week at most while it is
   in use, and the same span before each of its earlier rejoins and reseats, unless it has since sent a message while it was waiting for no keys at all. A poisoner can keep it waiting for 60 days.
   Within those he needs a key to start from: he reads from the first epoch whose secret a member sealed to a leaf key that is on the phone.
   That is so whenever a member joined, rejoined or first changed its key. A lying relay that hides the phone's messages from a supplier widens the window to the last change of key.
   It closes when the phone's revocation is confirmed.
   **A supplier that has missed expired messages trusts the relays** to say when the phone last wrote. The leader that logs a rejoin or a reseat can thus widen the window as far, for that supplier, or make it withhold epochs from a true victim.
   That supplier also learns that a phone has stopped waiting only when it next writes, rejoins or is reseated. No word of a relay's opens an epoch from outside the asker's seat.
2. **Whoever has an old secret of the group, and later steals a member's disk,** reads the epochs between, as far as that disk still has them in escrow. The old secret may be a removed member's, that of an earlier copy
   of a phone, or another phone's leaf key or key package. So removals and changes of key do not protect those epochs from a *second* theft.
   One who controlled a device while it added a member can also have that member supply a removed phone's silent epochs, but none from that device's removal on.

**Deleted and disappearing messages** in those epochs can be read in the same ways, since deleting one does not touch the relays' ciphertext. All else is in the stolen phone's timeline anyway.
A victim also keeps the ciphertext of such a message until it can read it. One that waits behind its sender's delayed messages is on the victim's disk **as plaintext** until those
come or are given up, for at most 60 days, even if it has meanwhile been deleted or has disappeared. The victim then erases it as any member does that has been offline.

**Not prevented:** a member that could read the messages must connect after the victim has asked, and within 60 days of them. A sender's later messages wait behind its delayed ones until then.
An epoch that only its poisoner entered stays closed, but holds only its messages. People who collude can each make a victim ask once more, and each has a ration of answers.
A member that cuts its victim off again before each answer delays it for as long as it is allowed to commit.
Open bug [X3](../bugs/x3-a-poisoned-epoch-cannot-be-read.md#what-is-left) can still lose messages, and shows each as undecryptable.

## A stranger

Anyone enrolled can add anyone to a group. Unless the adder invited the user as a clerk, or is in a group that the user has made, accepted or written in, that is a
[request](../decisions/strangers-get-a-quota.md), and takes only a bounded share of the device until the user accepts it, or has left it unanswered for half the retention period.

**Not prevented:** eight strangers can use up the quota, so that other strangers' requests wait unopened for a day, or for 15 days if those eight send 64 MiB or make 256 groups, and 256 can fill the list of those.
A flood that is not declined for 15 days is then fetched, as it would otherwise expire, and only the senders' quotas on the relays bound it. Each stranger can
send an online device 16 small notices, and then one a second. The relay looks at every membership of a device when it connects, about 256 each millisecond, so
strangers can delay its hearing of additions that it missed, and that of other devices with so many, by about 16 ms for each 4,096 groups. Everybody in an accepted group of 8,000
is a contact, whose groups are bounded in number but not in data.

Relays keep the block list, of up to 512 people, and [enforce it](../decisions/blocks-refuse-at-the-relay.md). A blocked person is told that his addition is refused.
Somebody else can still add her to his group, a declined request can come again until she blocks its sender, and an addition that races a block arrives as a request. What he writes in a group that she is in is still shown.
A stolen phone's blocks outlast it, so after a theft check `blocked`. A captured relay can ignore or invent a block, or let a stranger's groups show as ordinary ones. None of that ends or hides a seat.

## A removed or revoked device

On three idle relays on one machine, the connection closed 4 to 5 ms after the request, in five runs (the goal is
1 s). Distance adds one commit's round trips. A revocation is confirmed only once every group has halted.

**Not prevented:** until it is revoked, a stolen and unlocked phone is its owner. It can link devices, which the owner's others
announce and each of which must be revoked too, and it can revoke the owner's others. The operator can then revoke the thief's and invite a new one.
A leader writes a message only once a majority has confirmed that it has no successor, so no disk gets one that was made after a removal, whatever the clocks do.
A relay that is cut off hears of no revocation, and keeps its
connections for up to 15 s, as [closing them all sooner](../decisions/a-stalled-node-keeps-its-devices.md) turned stalls into outages. Once it has noticed, in about a second, it serves no history and accepts no device.
A relay that is in touch but behind on some shard hears of a revocation there late, and serves the device for about 3 s at most. After that it treats the devices of that shard's accounts as a relay that is cut off does.

## A lying relay

Members judge every commit, certificate and warrant themselves. What they catch is an `Alarm`, which the
command line shows.

A device that comes back after a gap or a removal cannot check the commits in between. It sends nothing until
[a member that it knew has signed the new tree](../decisions/a-known-member-vouches.md). If none has, the group is
*unconfirmed*: the user is shown who is new, and may confirm or leave. A removal goes meanwhile, as it is signed over no tree.

- It can withhold anything. A missing message shows only when a later one of the same sender arrives, and not
  if the reader had yet to hear that sender.
- It can keep members on different histories for ever, if it passes nothing between them. Only comparing
  codes (`hawser verify`) shows that. It chooses the order between senders, which the codes do not cover.
- Any member that a device knew can vouch to it, even one removed while it was away. With that member's help a relay can
  give it another history, as it could without a gap by hiding the removal.
- It can tell a newcomer that another member asked for its addition. Everyone else's timeline [names who asked](../decisions/the-timeline-names-who-asked.md) only by that member's signature.
- A device's first Welcome to a group is taken on trust, as anyone may make a group under any name. Look at who is in it.
- A relay that lies about the time can make a device miss messages, which is shown as a gap, with no alarm. So can any relay, once a group has been silent for half the retention period. It cannot change a disappearing message's lifetime, which runs by the device's clock from when it is first shown.
  It can put off the erasure of one that is never shown, which is otherwise due 30 days later than if it had been shown on arrival. Until then, a thief of the device can read it.
- It can give a device that is far behind false commits to save, up to 1 GiB for a group. They are checked only if the true ones expire unread. The device then raises an alarm, shows a gap and rejoins.
- It can excuse a gap by presenting the default retention period, or any that the authority has ever signed. The device still shows the gap, and warns that it is early if it
  [remembers a longer period](../decisions/retention-is-what-a-relay-presents.md). It erases keys by that longer period too, so after a true shortening they stay for up to one old period more.
- A Removal that release 0.1.0 signed for a whole person still fools a committer that joined after she came back.
  Those who saw it come back raise an alarm, and so does the target, but it has to be added again.
- It can choose when an addition happens, and which member commits it. An Addition has no expiry: it stands until its asker changes its key
  or is removed, so one from a phone that was lost but not removed can be used months later. The asker reports no failure until it has
  changed its key, so a relay that refuses all its commits keeps it waiting.
- It can refer a device to another relay of its region, once in 10 s. It names the relays and can drop the link anyway, and a device
  trusts no relay more than another. A captured node that claims to be empty or quick is sent devices by the honest ones.
- What it can do to [accounts](../../SECURITY.md#accounts) is listed there.

## Files

Each file has a key of its own, and its message holds the hash of every sealed part.

**Not prevented:** a relay can withhold a file, or say that it has expired. Deleting a message destroys the members' copies
of the key, but the sealed parts stay on the relays until they expire, a day after the message. A file's type, dimensions and thumbnail are only its
sender's word, and nothing scans it. The command line sends a photo as it is, with any location in it. One person can
use half of the room for files, and each further one half of the rest. That stops files, and not messages.

## Push

A push holds a group's id, a record's number, and whether that mentions the device. It has no words and no sender. It is encrypted for the device, and all of a device's pushes have one length.
So a push service learns the federation's VAPID key, contact and addresses, and when each device is woken. From those times it can guess which devices share a group.
An endpoint lets a relay and a push service together tie a handle to a phone. Senders mark alerts and mentions whether or not anyone subscribes.

Those marks are the sender's word, which no member can check. A hostile member can wake others for a blank, and get past a mute once a minute. A lying relay can push at will, or not at all.
A push proves nothing, and the app shows only what it then decrypts from the log.

A device can have a relay post an encrypted push to any public https URL, sixteen at once for a person on each node, and four to one service. If a public address trusts your relays' addresses, set `push.allow_hosts`.
Many people together, each with a slow endpoint, can use up a node's sockets for pushes, and so delay others' pushes.

## The device

A device [assumes at each start that it is a copy](../decisions/copies-change-keys-first.md), and replaces its key in a group
before it sends there. It skips that only on proof from outside the store, which the command line has on Linux, within one boot.

- A machine that is rolled back with its memory, as by a virtual machine's snapshot, repeats its keys and its random numbers.
- A file system that is rolled back to a snapshot with no reboot is noticed only if `XDG_RUNTIME_DIR` is set, or from the log.
  Otherwise a key may be reused, and only MLS's 32-bit reuse guard keeps the nonces apart.
- If the records that would tell have expired, a message that was queued in a backup is not sent again, and is shown as
  being of unknown fate. So is a change that was queued, unless it is in effect or is a removal.
  That is made again, but spares anybody who has been added since, and then ends as unknown.
- Read messages stay in the timeline, encrypted. A file system or flash drive may keep blocks that were overwritten.

## The web app

Whoever serves the app's code can read everything that its users can, by serving them other code. A relay can serve it,
which is convenient, but that relay is then trusted with plaintext after all, and anyone who captures it is too. So prefer
a static host that is run apart from the relays: it has no ciphertext, far less code facing the network, and files that
can be compared with your own build.

A browser's keys, history and files are [sealed](../decisions/a-browsers-seeds-are-in-a-file.md), each value under its own
seed and a WebCrypto key that scripts cannot export. The tests are in [`web/tests`](../../web/tests).

| It gives | It does not give |
|---|---|
| A used key, or a message that was deleted or has disappeared, cannot be had from the profile | **Any defence of current keys and history against someone who has the whole profile.** Chromium writes that WebCrypto key there in the clear, and there is no passphrase. Rely on the phone's lock and disk encryption, and revoke a lost one. |
| No words or keys lie in the clear for a search or an indexer, or in a copy of the database without the file of seeds | Any defence against code that runs as the app, which can use the key without exporting it |
| | Secrecy for group and device ids, or sizes, or for the handle in an invitation's link, which is in the browser's history but enrols nobody without its passcode. A file system or flash drive may keep blocks that were overwritten. |

A browser's translator, spelling check and writing suggestions may each send text to its maker, so the whole page opts out of them.
It cannot stop an extension, a phone's keyboard, or a user who selects words and asks for their translation.

A browser cannot tell when its profile has been put back from a backup, so after every start it changes its key in a
group before it sends there. [docs/web.md](../../docs/web.md) has the rest.

## Limits

Those with a key are the operator's, in `relay.toml`. The rest are in
[`limits.rs`](../../crates/protocol/src/limits.rs), or beside the code that they bound. A run of `harbor-day.toml`, at
50,000 devices, was refused nothing for overload or rate.

**Floods.** The goal is to add at most 100 ms to other groups' p99. `bystanders_under_floods` (run it with `--ignored`)
times a quiet group of two on three relays with no distance between them, for 10 s under each flood.

| p99, ms | Message | Commit | Message, on a disk and cores that other work had saturated | Commit, likewise |
|---|---|---|---|---|
| No flood | 13 | 14 | 142 | 333 |
| 25 connections that have stopped reading, sent up to 6 MB/s | 15 | 20 | about 1,000 | 441 |
| About 30,000 half-open connections a second | 13 | 17 | 313 | 296 |
| One person sending 16 invalid commits a second, of 2,000 additions each | 14 | 14 | 384 | 321 |

The first two columns had the relays' data in memory. The last two miss the goal, on as few as 28 samples. A later run, with
 the data on disk, gave 15, 17, 18 and 15 ms for a message, and 14, 27, 21 and 16 ms for a commit.

**Overload.** [`workloads/overload.toml`](../../workloads/overload.toml) holds nine relays to one core, and offers them
about what they can carry, then three times that for 8 s. In four runs with 1,500 devices on a busy machine every promise held. The last three rows, and the figures below them, predate the leaders' queues.

| Goal | Measured | |
|---|---|---|
| Refuse early, with a time to retry | Messages now wait in a queue at their leader, and are refused only once that is full | not measured since |
| Keep 80% of peak throughput | In the first seconds of a surge, relays that lack processor time log half of what they could, or less ([N330](../bugs/n330-goodput-dips-as-a-surge-begins.md)) | **missed** |
| Bounded memory | 557 to 609 MB in the largest relay, and 980 MB after a surge of 20 s | met |
| Serve removals first | p99 of 1.5 to 1.9 s | met |
| Recover within 10 s | The backlog was gone after 16 to 20 s. After a surge of 4 s it took 6.8 s | **missed** |

Phones may drop nothing, so each second at three times capacity leaves two seconds of work, and no surge of over 5 s can be cleared in 10.
Only those with a backlog wait for it. Other senders were acknowledged within 1.7 s at p99 during the surge, and 1.2 s in the ten
seconds after it, against 0.3 s at rest. [The journal](../decisions/the-backlog-waits-on-the-phones.md) has every run, and
[why throughput dips](../decisions/sealing-yields-to-a-surge.md).

**Not limited:** greeted connections from one address, as a whole port may share one. A flood still crowds out those behind its own
address, and one from many addresses needs a firewall. A node that restarts forgives up to an hour's worth of a person's quota, and messages already in flight can pass one.
A group that is silent but has members is never freed.
