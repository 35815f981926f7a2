# A wish has a position in the log, and a removal goes ahead of the backlog

## The problems

**A removal waited for its asker's backlog.** A wish began only once its device had caught up. With an admin 100,000 messages behind, `hawser remove`
was committed after 7.8 s, and its target read what was sent meanwhile. A leave took 8.0 s.

**A wish was dated by the device's clock.** A wrong clock let an addition undo a removal ([A3](../bugs/a3-a-queued-addition-undid-a-removal.md)). After a gap no time could be
compared at all, so a restored device removed somebody twice ([N39](../bugs/n39-a-restored-device-repeated-a-removal.md)).

The two pull against each other. The simple cure for clocks is to catch up before asking, and that is the first problem.

## Options

*Only the last was built.*

| Option | What it leaves |
|---|---|
| Fetch the commits first, and then ask | The wait grows with the commits. |
| Sign at once for the epoch that the device knows | The relay spares a target that joined, or came back, within the backlog. The command cannot tell that it has worked. |
| Let a Removal name handles, for any epoch | No round trip, but a warrant that never goes stale, and a new layout for the Removals that relays store. |
| **Sign at once, and ask the relay which seats are left** | One more round trip for a target that the device does not know. |

## The rules

1. A wish has a position, and records from there on are later than it. It starts at what the device knows of the log.
2. A wish that is made with a relay in reach moves up to the end of the log when that relay says where that is. An addition does so only on a link that was open or being dialled when it
   was made, as no link outlasts a long sleep. A removal or a leave does so until the device goes offline, restarts or has dialled every relay in vain.
3. A device that is behind sends its Removals with a SeatQuery, and the relay gives it no Turn. Another member commits, or the group halts.
4. The answer lists the targets' seats, with a certificate for each new one, and the device signs for those too. An answer with no target confirms the removal, and the command line reports that.
5. The wish begins at the record that carries its own Removal, which is how a restored device already knew its original's work. So it still ends by the log.
6. After a gap, the tree says since when each member has had its seat. A removal spares anybody whose seats are all later than the gap's start, and fails aloud with its held messages.

The query names partitions, which are the last two bytes of an id and follow from a handle. So the relay needs no directory to answer, and a directory that lags cannot make it say that somebody is out.

This deleted the interval of two clocks, its two margins, and the leaf key that a wish kept across a gap.

## Measured

Three relays on loopback, with the asker 100,000 messages behind. A member sent a message 2 s after the command began. Each row is one run, on a machine with more than one runnable thread for each core.
The old version was a release build, and the new one a debug build.

| | Commit, from the command's start | Command ends | Target read the message |
|---|---|---|---|
| Before: remove one who joined in the backlog | 7.8 s | 8.2 s | Yes |
| Before: leave | 8.0 s | 8.3 s | Yes |
| After, another member online: that removal | 1.3 s | 7.4 s (see below) | No |
| After, another member online: leave | 0.02 s | 6.5 s (see below) | No |
| After, nobody online: either, or a known target | When the sender came | 1.6 to 1.8 s | No |
| Again on later code, another member online: those three | 0.04 to 0.33 s | 1.7 s | No |

In one run of the web app, 60,000 messages behind and with nobody else online, the target did not read a message that was sent 2 s after the tap.

The command waits 1.5 s for a short backlog, so that it can name the epoch.

## Wrong guesses

- The confirmation alone did not end the command. On exit it searched the timeline for failures, and chased the backlog as that was written. The last two rows are with that search bounded.
- N39's entry said that nothing could tell its two worlds apart. The seniority in the tree always could.
- We first took a signed Removal as proof that the targets had been there, and so called a removal done that somebody else had made inside a gap. Only the relay's listing counts now.
- A Head from the last connection passed for a fresh one, so every addition that was asked for while dialling was refused.

## Costs and limits

- A wish that is made offline is refused by an unread opposite change, even an earlier one. So is an addition whose first dial fails, in the library. The command line connects first.
- A removal that is asked for just before a sleep can undo an addition that is made during it. [N240](../bugs/n240-a-removal-outlived-a-sleep.md) has since fixed that, by giving it the rule for additions.
- A leave still waits for the messages and wishes that were queued before it, and those wait for the backlog.
- The answer to a query came behind up to 1 MiB of backlog. [N241](../bugs/n241-a-removal-can-still-wait-for-a-backlog.md) has since limited that by the link's speed.
- A removal that the relay forbids is reported only when the device has caught up.

## Tests

`requests::backlogs::` tries backlogs of messages and of commits, with and without another member online, and targets that joined, added a device or came back. The expected failures of A3 and N39 now pass.

**Changed tests.** Those that queued a wish offline and expected it to follow an earlier, unread change now ask as the device comes online. The test of a removal by a slow clock now demands the same outcome
for either clock: done if online, and refused with its held message if not. A leave that meets a later seat is refused, where it was called done. The random histories accept a refusal over an unread change
if the device was without a relay or restarted, where they asked for a restart or a minute's wait. They and the simulator still demand that change in the log.

The simulator's checker went on forbidding any removal to end as `EXPIRED`, against rule 6. Seed 8301345 of the backups mode showed that at `c8077ffd`: one target was removed and added again inside the asker's gap.
The client is right. That device is a member by a later addition, so P6 does not cover it, and P14 is kept, as the removal ends with a stated reason and its held messages fail. The checker now allows
a *partial* removal, and only if the log shows that a target was added inside the asker's gap, after the epoch of the request and before its end.

The simulator must hand an addition to another member five times in its 200 seeds. That happened in 24 of 800 seeds before these changes and in 15 after, so the check passed or failed by chance.
We did not establish whether the difference is noise. Its users now sometimes sleep just after asking for an addition, and the limit is unchanged.
