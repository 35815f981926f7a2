# Checking that a poisoned commit loses no message

The simulator and both checkers used to excuse every message inside a poisoned gap. Now a victim may skip those epochs, and is owed their messages.
The simulator still excuses one that no honest device can supply, and one whose reader lost its seat first and showed it as undecryptable. The second is [still open](../bugs/x3-a-poisoned-epoch-cannot-be-read.md#what-is-left).

**The checks can fail.** Before the fix of X3, 76 of 200 seeds failed with `HAWSER_HARSH=poison --hostile`, and one of 40 without that name, which is why it exists. `audit/promises/poison.sh` held even then, since a bad
confirmation tag cuts everyone off and no message fell into the gap. So it has a second run, with bad path secrets, which both checkers failed before the fix. Both runs hold now.

**The simulator.**

| Seeds | Result |
|---|---|
| 200 with `poison`, on the first version of the fix | 15 failed. In two of the three that we traced, a victim gave up a sender's messages while another member could supply them, which is fixed. In the third, a message waited behind one that nobody could supply, and the check now waits that out. |
| 200 with `poison` after that | None failed. |
| 919 with `poison` on a later commit | None lost a message, and four waited too long. In two, a rejoin took over 10 s under repeated poison. In one, poison left no moment at which every phone was idle. In one, a rotation took over 5 s in a group with no attacker. These were not diagnosed: seeds 167137843960165, 167137843960362, 167137843960057 and 167137843960459. [Earlier soaks](../decisions/attacks-are-drawn-from-a-grammar.md#the-soak) had the like. All four pass since [the bounds were tightened](the-hostile-bounds-were-tightened-again.md), but their traces have changed. Only the second was traced, on a later commit, where it showed a flaw in the fix of [N59](../bugs/n59-stale-requests-to-rejoin-starved-changes.md). |
| 5,429 with `--hostile` alone, of the 10,000 that were planned | One failed, by a fault of the check: it timed the rejoin of a device that was departing, with no honest member left to remove it. That seed passes with the check mended. |
| 10,000 with `backups,days`, before the fix of X3 | Two failed. In one, the check misplaced a message after others of unknown fate, which is mended, though that seed was not replayed. In the other, a node was cut off for under three seconds while 40 days passed at a stroke, so a phone was shown a head that was weeks old, and later raised an alarm at a true gap. That one is not excused. |

**At 8,000 members,** on 20 cores of a machine whose load was 50 to 220:

| Part spoilt | Result | Those online had keys again in |
|---|---|---|
| `membership-tag` | Failed twice, by [N59](../bugs/n59-stale-requests-to-rejoin-starved-changes.md). With that fixed, every promise held. | 22 s |
| `confirmation-tag` | Every promise held. | 126 s |
| `welcome` | Every promise held. | 12 s |
| `group-info` | Every promise held. | 152 s |
| `path-secrets` | **Failed twice:** the run ended far behind. The second time, the load generator was 185 s late to act, and had not even sent all that was planned. With 2,000 members every promise held. | 31 and 52 s |

Bad path secrets leave half of the group talking, so some 3,900 victims each post a Want and get an Answer, and all 8,000 members download and decrypt each of those. That is over 60 million deliveries, and one process plays all the phones.
We take that to be why the run fell behind, but have not seen it finish on an idle machine. Two of the other runs missed the goal of 30 s by far, and we did not find out how much of that is the machine's load.

**On a quieter machine,** with 32 cores, a load of 14 to 50 and a release build of `7bccd0e` without link-time optimisation, each of those three was run once more, and every promise held.

| Part spoilt | Those online had keys again in | The drain took |
|---|---|---|
| `path-secrets` | 11.4 s | 78 s of the 200 allowed |
| `confirmation-tag` | 12.3 s | 22 s |
| `group-info` | 22.4 s | 21 s |

The changes to both checkers and their tests were checked independently, by reading. They are stricter about loss, as no gap excuses a message. They are looser in one place: a victim's own order says nothing of P7 for a sender whose late messages it has read, until it enters another epoch. The clock and the other readers still check those messages.

## With restored phones

About 3,100 fresh `--hostile` seeds were run with `HAWSER_HARSH=poison,backups` and the further names below. In 600 of them every delayed ciphertext was left with the relays. Four seeds failed. Each was traced,
and the checker was left as it is. The seeds replay only on builds of that time.

| Further names | Seed | What happened |
|---|---|---|
| `churn,people` | 205424088380921 | P9. A restored phone lacked the package by which its original had been reseated. A sender's later messages were still waiting behind that gap when the run ended, as they may for a day or more. The checker excuses such a wait only behind a poisoned commit. |
| `gang,strict` | 42599085791951 | P9. A phone read its gap, said so, and was then put back to a backup from inside the gap. Nobody gives an epoch again once the phone has said that its gap is over, as they cannot tell the backup from a thief. The checker has no excuse for that. |
| `churn,people` | 205424088380992 | P16. A person had used up their rate of changes, and their other phone took the next turn, so a rejoin waited for over 10 s. |
| `days,people,churn,strict` | 77636897939117 | P16. An attacker had asked for the removal of every honest member, and then would not commit it. Nobody else was left to commit an honest member's removal. |

All four were replayed independently. The two of P9 are [N135](../bugs/n135-a-restored-victim-cannot-ask-again.md), which is open. The third is [N136](../bugs/n136-spoilt-welcomes-used-up-their-victims-rate.md): spoilt Welcomes had helped to use up that rate.
The fourth breaks no promise. The group's policy let the attacker remove those members, and the group took no message from their departure on, so they missed nothing. It is [the stated wait](../../docs/reliability.md#hostile-members-in-simulation)
of a departing device for somebody to commit its removal. The check excuses that only while every honest phone knows of its own departure, and one had been restored and had lost that record to expiry.

`audit/promises/poison.sh` held in all six of its scenes.
