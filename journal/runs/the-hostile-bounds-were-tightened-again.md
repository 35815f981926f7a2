# The hostile simulator's bounds were tightened again

Four commits had eased what `--hostile` demands. We put back the bounds from before `40fb6d9`, `b7b61c9` and `08a617d`, and ran 848 seeds from 92000000. Six failed, all in groups that an attacker had founded.
Neither of their two causes can be removed, so each excuse stays, but now covers only its cause.

| Commit | What it excused | Why the old bound cannot hold | What is demanded now |
|---|---|---|---|
| `40fb6d9` | 1 s more for each phone, for every wait in an attacker's group | A founder can leave everybody without a Welcome. That justifies no reseat, as a relay could have dropped it, and rejoins are a second apart so that senders are heard. In seed 92000108, ten phones had to rejoin. | 10 s, and 1 s for each other phone whose first rejoin comes during that very wait |
| `b7b61c9` | Every wait of a device that wants to leave or is being removed, if no honest member stays | MLS lets nobody commit their own removal, and attackers need not. The other five seeds were such leaves. | The device must have read its own departure within the bound, so the group is halted. Only the commit may wait. |
| `c5d683f` | Every wait in an attacker's group that the user has not accepted | The quota must pause such groups, or a stranger could fill the phone. | The bounds hold there too, until the phone does pause the group |
| `08a617d` | Ending the run 90 s after the attacker's removal, whatever was awaited | See below. | Only rejoins may be left, and only in groups that an attacker founded or is still in |

Two things that `c5d683f` excused are unchanged. A user who gives up waiting for a departure declines the group, and is owed nothing more in it. Files are small in these runs, as a message waits for the upload before it.

The wait that `39be5739` excuses, the rejoin of a device that is departing, was checked independently. The relay gives such a device no turn, since it is owed no keys. Seed 92000032 showed the same.

## Poison that never pauses

Two members that poison commits in turn, each for other victims, can see to it that somebody is always rejoining. The simulator waited for a moment with no rejoin before it began to time anything, so seeds
91200808, 91300091 and 91300238 failed, and their waits were never held to a bound of less than 90 s.

To make such a moment, a relay would have to hold back each accused person while the victims of *others* rejoin. It cannot check a report. So one false report would then hold an honest person for the whole
queue, that person's own rejoin included. What is promised is that each wait is short, and that removing the attackers ends the poison.

**So that check was replaced.** If no such moment has come after 90 s, everything but rejoins must have ended, and those must be in groups that hold an attacker.
They are then held to the usual 10 s from when they began, and the timed part of the run follows, which those seeds never reached. A seed that had such a moment runs as before.
Checked independently, by reading: it no longer demands a moment without rejoins, and in its place bounds every one of them, which the old check did not do before that moment.

## What else failed

- A rotation that waited over 10 s was a bug, [N73](../bugs/n73-a-turn-sent-to-a-dead-connection.md).
- So was an addition that two poisoners kept waiting, [N76](../bugs/n76-two-poisoners-kept-a-victim-from-any-change.md).
- With `gang,poison`, two seeds said that a message was never read, by faults of the simulator. **Both corrections allow more than before.** Checked independently, by reading: neither excuses a message that could be had, as each is still demanded after the leap.
  - In 91300674 the run leapt 60 days ahead 0.9 s after a victim had asked for keys, and before the answer. It now runs for 30 s first, and on that commit the message was then read.
  - In 91300834 a message waited behind an earlier one that was itself excused, as its epoch had begun 72 days before. Waiting was excused only behind one that had no supplier. It now is behind any poisoned one that
    cannot be had. That excuse still ends after 60 days, and the message was then read.
- With `HAWSER_HARSH=gang,stormy,strict,people,churn`, an Add in an honest group waited over 5 s in one seed of about 400, 91200239. No attacker had a part in it. Its user had queued three additions with messages between
  them. Each addition waits for the messages before it, and each message for the additions before it, so they took about 1.5 s each in turn. The check times a request from when it was made, so it
  counts that queue. That is [N85](../bugs/n85-additions-wait-behind-their-own-queue.md). Neither the device nor the check was changed. Seeds 91200582 and 91200659 had failed by the same bound, but no longer do, and were not traced.

## The soak

With all of this, 900 fresh `--hostile` seeds passed, and 799 of 800 with `gang`. The other is [N78](../bugs/n78-colluders-delay-a-change-by-a-second-each.md), which is open. Just before the last two corrections, 1,199 of 1,200 passed with
`gang,poison`, and the other was 91300834. In two of those the poison never paused. That is far short of 20,000 seeds, so failures that are rarer than one in a thousand may remain.
