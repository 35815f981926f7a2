# The command line: the rarer cases

These passages left [docs/cli.md](../../docs/cli.md) when it was shortened for 0.2.0. They are not kept up to date, and where the two differ the guide is right.

People go by their handles, which are unique. When another device joins your account, and this one did not link it, commands
warn you until you run `devices`. If you do not know the device, revoke it. A device renews itself as it is used, and expires
after one to two years without connecting. Run `devices revoke-this` before you delete a home, or its device stays in its groups.
That first sends what is queued, and adds a newly invited device of yours to your groups. If you have another device and would still lose a group, it exits with 3 and names the group:
`devices share` there, or `leave` it. If it was queued, each later command says so. Whatever a revoked device could not send is reported, such as messages that the daily quota was holding.

`devices link` and `devices share` also cover the groups that this device is still waiting to join. It adds the other device when it enters each.
A group that you `create` gets your other devices too, and `devices` says how many groups each lacks.

You can add, promote and remove someone who has been invited and has yet to enrol. They join when they do, as soon as a member is online, and get every message that is written after `enrol` returns: its sender seats them first.
Until then their `groups` and `status` list the groups that they wait for, by id. `status --json` has them as `awaited_groups`, each with `group` and its `adder` or null.
`show` and `people` list them with no device, which in `show --json` is under `awaited`.

If you lose your phone, run `enrol` on another with your [recovery code](../../docs/operations.md#a-lost-phone). That revokes all your other devices, and brings back your groups and roles, without earlier messages.
Members see that you joined on a new device. It does not bring back a group that your last device there has left, by `leave` or `devices revoke-this`.

`policy --remove anyone` lets any member remove those who are not admins. When a group's last admin goes, its member of longest standing succeeds.

`people` and `search` ignore case and accents, so `muller` finds `Müller`. Other commands take a handle in any case, but need its
accents, as `Muller` may be somebody else. `people` also finds the start of a display name, or of its last word. An operator's commands need its exact spelling.

`--from FILE` takes one handle a line, or CSV with a column headed `handle`, in UTF-8 or in UTF-16 with a byte-order mark. A file that is empty or
could be misread changes nothing, and exits with 2. Beside an empty one, the people that you type are still dealt with, and the exit code is 10. `add` adds everyone that it can, and gives the row and the cause for each of the others: the
handle is nobody's, or its owner has been off-boarded. `remove` does nothing unless all are members.

A group goes by its name, in any case, or by the start of its id. A name is first checked with the relays, unless none is in reach or you give `--no-wait`, so an id is quicker. With no relay in reach, every command but `remove` and `leave` spends its time waiting for one before it queues anything by a name. If the device has missed the renaming of one of your groups, as after a restore, that group may have any name. So only ids work until one of its members connects, or you leave it. Anyone can give a group any name, so a name that fits
two groups is refused, unless only one is spelt so and you have made or accepted it.

To write in a [request](../../docs/cli.md#requests) or change it for others, give its id, or accept it first. The same goes for a group that a new device has from your others, if you have never accepted it or written there. A terminal names the adder and asks. In a script, `accept NAME` takes the only group of that name unless the device still waits for a seat or a name, so `accept NAME --from PERSON` is safer. A contact's group needs no accepting, so a contact who uses a name first still gets what you send to it.

Put `--` before words that begin with a dash. `chat` sends pasted lines as they are, and asks what to do with one that looks like a command. That needs a terminal that marks pastes, as most do. After it turns down a `/remove`, it sends nothing until you press Esc or Up, so what was typed or pasted behind that is held back.

`read` and `chat` show what happened, with an edit or a reaction as a line of its own. `search` shows messages as
they now read. It looks from the newest back, and prints the oldest hit first. With `--newest-first`, or on a terminal once it has taken 0.2 s, it prints each hit as it is found.
You can `delete` your own messages, and an admin anybody's. Members see that an admin did, which in `--json` is `by_admin`.
A deleted message is erased from the device as the deletion arrives. One that has disappeared is erased when one of those three commands next starts.
`read --follow`, `chat` and `notify` look for a relay for up to 5 seconds (or `--timeout`) before they show anything, and show a backlog only once all of it has come, so that they can leave out what is gone.
`notify` tells of other groups meanwhile. A backlog that stands still for 30 seconds, or 5 with no relay, is shown as far as it has come.
`send` and `read` fetch their group's backlog first, however long it is, as it may say that a member's phone was revoked or that a message was deleted.
Ctrl-C or `--timeout` ends the stay and keeps what has been fetched. The rest expires on the relays as usual.
If `read` leaves out an unread message, it says so, and marks nothing as read; `read --new` shows all that is unread, and so does `chat`.

`notify` stays connected, and prints a line and rings the terminal's bell for each unread message; `chat` does so for
your other groups. A muted group tells only of mentions. An edit that adds one is told of too. For desktop notifications, pipe `notify --json` (`group`,
`name`, `position`, `from`, `text`, `mention`) to a tool such as `notify-send`.

`attach` takes up to 25 MiB, and the options of `send`. Later messages to that group wait behind the file. `save` fetches
one, checks it against its message, and writes it under the sender's name for it, made harmless. It never replaces a
file. Either goes on from where it was after being killed. The relays keep a file as long as its message, usually 30 days; the device keeps a
sealed copy of each that it has fetched, until its message is deleted or disappears. What `save` wrote is yours to delete.

## Disappearing messages

A lifetime runs on each device from when `read`, `chat` or `search` first prints the message or an edit of it. For a message with a file, it runs from when `save` writes that. The sender's own copy counts from when the relays confirm it.
`notify` shows none of its words, and so starts nothing. Nor does plain output that you send from a terminal to a pager, a pipe or a file: it leaves out the words of an unshown message, which stays unread.
With no terminal, as in a script, plain output has the words and starts the lifetime, and the message leaves a gap when it goes. `--json` counts as showing.
The device's own clock counts the time: setting it forward ends a running lifetime early, and setting it back prolongs it.

A message that is never shown is erased 30 days later than if it had been shown on arrival, and leaves a gap that names its sender. That waits until a relay has answered, and its clock agrees.
`status` and `groups` erase what is due in every group, and `status` warns of a clock that is more than 5 minutes from the relays'.

## Limiting what is stored

`storage` shows how much the device's messages and fetched files take (`used_bytes` and `limit_bytes` with `--json`). With `--limit SIZE`, of at least 1 MB, room is made whenever they take more.
Copies of files that the relays still keep go first, as they can be fetched again. Then the oldest messages by their time are deleted for good, with their files, in any group and whether or not they have been read.
Keys, unsent messages, and notices of failures and alarms are never deleted, and do not count.

Setting a limit also shrinks the database's file, and works on a nearly full disk. If it fails, the former limit stays.
A file that an earlier release made is shrunk only once there is as much free memory and disk as is left in it. Until then the device reuses the room inside it.

A group that has lost messages begins with a `gap`, whose `record` is 0. It has the position of the last entry that went, so `read --after` and `read --new` show it only to a reader who has missed something.
An edit goes with its message, and leaves a `gap` of its own. No copy is kept of a file that is larger than a quarter of the limit, or than the room that the messages leave. Repeating a `send --once` whose message has gone still sends nothing, and gives a null `record`.

## Offline, and killed

A message or change is on the device's disk before it goes anywhere. If no relay confirms it within
`--timeout`, the command exits with code 4 and it stays queued, for the next command that connects.
Nothing runs in the background. `enrol` and a clerk's commands queue nothing: if a relay may have heard one and has not answered, it exits with 8, and is safe to repeat. Commands that only look show what the device has, with a warning.

A command that names a group does its own work first. If it has connected, it then stays for every group's unread messages that are over an hour old, until nothing has come for 5 seconds, up to 2 seconds for work that is queued in other groups, and until it has seated whoever is due. `--timeout` ends all three, and it says what is left. After 2 seconds of such messages, it has the relays hold the rest for a later command, unless they may have had half the retention period. `status` and `groups` catch up on all.
A command that is connected stays until the device has shown that it has every group's latest keys. So after a home or a disk has been put back, the first one rejoins them all.
Without `--timeout`, a wait goes on while a backlog or a file makes progress. With it, the wait ends after that time, which starts again for each message that is confirmed.

A queued change is made at most once, to the group as it is by then, and is refused rather than undo what somebody did after it was asked for.
No clock decides the order: a change that was asked for with no relay in reach counts as earlier than all that the device had not read by then.
The command that finds a change refused says so on standard error, and the timeline keeps it. Changes that were queued for longer than the relays keep
records are given up if the group has changed meanwhile, except for a `remove`. A `remove` fails for somebody who
was added again after it was asked for, unless the log shows that one of those being removed asked for that, or had first added somebody else. Then it undoes
even an honest addition. A `leave` is refused if the device was added again after it. Nobody can `remove` themselves: that is `leave`.

A `remove` waits for nothing, but on a slow link for [a little of a backlog](../bugs/n241-a-removal-can-still-wait-for-a-backlog.md). It calls off a queued `add` of the same person. If it overtakes messages, the timeline says how many those
people will not get. An `add` waits for earlier messages. A `leave` waits for all that is queued but a `rotate`, and after it the group takes only a `remove`.
Neither a `leave` nor a message waits for a change that an operator's suspension holds, nor a `leave` for what the daily quota holds.
A group ends when its last device leaves. So that `leave` is refused while the group awaits people whom you may remove: wait until one has joined, or remove them.

Neither `remove` nor `leave` waits for the device to catch up, though what is queued before a `leave` does, and so does a `leave` that may end a small group for somebody who has yet to join. With a long backlog the command reports on the relay's word, says so,
gives `"epoch": null`, and then stays to fetch the backlog. If no member that is up to date is online, the group takes no message until one is.

A message waits for every `add` and `remove` that was asked for before it in that group, for a revocation of a member that this device has
asked for, and for any member who is leaving to be gone. If such a removal or revocation is refused, the message fails, and so does one that is
given to the command that finds out. A relay cannot refuse the revocation of a valid device of yours: it stays queued.

`send --json` prints a line for each message, in order, with its `record` or why it was `refused`. One may be refused and the next
saved. If a line is turned down while earlier ones still wait for the relays, the exit code is that of the failure, and each of those
has a line that says `queued`. So it is with `--no-wait`. After exit code 3, those that have no line were not sent.

`send` prints each line's fate as soon as it is known, so a feed that never ends learns of a refusal. With `--once`, end each piped line with a newline: a last line without one may have been cut short, and is refused unless it is the only one and under 4,096 bytes. So is a key that comes again with other words or another file. A repeat does send a message that failed because you were no longer in the group.
A script that may be killed can repeat `send --once KEY`, and resume `read --json --after POSITION` from the
last position that it handled. Nothing is then lost or doubled.

Several commands can use one device at once, such as `chat` in one terminal and `send` in another. Only one
runs the keys at a time, and they [hand it over](../decisions/processes-pass-the-device.md). The holder keeps them until it has got
something done, such as one part of a file. If it is suspended, commands give up after 20 seconds and say so, and listeners warn.

## Requests

A group is a *request* if whoever added you is a stranger: someone who is in none of the groups that you have made, accepted or written in, and who did not invite you as a clerk.
You can read it, but the device joins only 8 requests of one person and 32 in all, and fetches only 8 MiB for one person's and 64 MiB for all.
Beyond that a request is *paused*. Once a person's requests have waited for a day, the device joins up to 64 of them, and 256 in all. On any of your devices, `accept`, `remove` or sending there lifts the limits, and fetches everything from your addition
on. Until you answer, each message is fetched when it is 15 days old (half the retention period), whatever the limits. The relays keep the younger ones for longer, so a device that connects every 30 days loses none. Every command warns while a request is paused. `decline` leaves at once and erases what was fetched for the request. If you were in the group before, you keep that history, and the group stays in your list. It also gets you out of any other group without waiting
for a member to be online. It succeeds once the relays have saved the leave, and otherwise exits with 4. In `--json` a group has `request`: null, or its `adder` and whether it is `paused`.

Declining a request takes your other devices out too, unless you have accepted it on one. They list it as ended until you `decline` it there. The request can come again.
`decline --from PERSON` declines all of a person's, including those that the relays hold back in a flood.

`block` has the relays refuse that person's additions of you. Their `add`, `create` or `roster` then says that you have blocked them, adds everybody else, and exits with 3 or 10.
It refuses their direct conversations too, and ends the present one, as soon as a device of yours that has it connects. A paused request ends once it is fetched. Otherwise you stay in your groups and see what they write there, and their requests stay until you decline them. `block` names those, as `requests` in `--json`. Somebody else can still add you to a group of theirs.
`unblock` lets them add you again. If it was queued, it does not undo a block that you have made since, and the next command says so. With `--json`, `blocked` gives `person` and `account`.

## Clerks and rosters

Save it as CSV UTF-8, with any usual delimiter and the columns in any order. Under `groups`, names are parted by commas, semicolons, `|` or lines. A column headed `group` or `group 2` holds one whole name, and a person may have several rows.
A file is refused, with the row, if it has a second table or column of handles, a cell beyond the last heading, or a space before an opening quotation mark.

The command shows its plan, asks on a terminal unless given `--yes`, and reports on each row. `--dry-run` only shows. A row with a problem does not stop the others, and the exit code is then 10, or 3 if nothing was done.
It is a problem if a row has no handle, if rows give one handle two names, or if a person has neither a device nor an open invitation.
With `--json` the first line has `plan`, and each other has `row`, `person`, `invited`, `named`, `added` and `problems`.

- The invitations for `crew.csv` go to `crew.invitations.csv`, with links too once you have given `--app`. Whoever reads one can enrol as that person, so pass them on privately and delete the file. Keep your own notes elsewhere: a run that must rewrite the file stops if you have added a column.
- It is safe to interrupt and repeat. A new run also replaces a last invitation that expired unused, but no cancelled one, and adds a device that nobody was online to add in time. The operator can [cancel](../../docs/operations.md#people) any code in the file, even one that an interrupted run had yet to register.
- It removes nobody. Nor does it bring back anyone who was removed or has left, or whose account is older than this device's history of the group: `hawser add` does.
- A name means the one group of that name of which you are an admin, and which you made. Any other must have had that name when you last ran `accept` or `rename` for it on this device. If you are in none, it is made, so two clerks who share a group must both be its admins first. You are a member of each, and get its messages.
- No group is made while you are an admin of one that this device is not in, or whose name it lacks, as on a new phone. Use a device that has them all, or `hawser create` the new one first.
- A person's name is set only before they enrol, and only once.

## A group in trouble

If what the relay sends for one group cannot be received or used, the device sets that group aside and carries on with the others. It tries
again after a wait that grows to an hour, or at once on `retry`. `groups` marks it, `show`, `read`, `send` and `chat` say why, and `--json` has
the reason as `trouble`. So it does for a group whose requests the relay keeps refusing or ignoring. What you send there stays queued.

If a member's key change could not be read, the messages after it are [delayed](../../SECURITY.md#delayed-messages-and-forward-secrecy). The same commands say how many are
still to come, and `--json` has that as `delayed`. Each is listed when it arrives, with the time at which it was sent.
