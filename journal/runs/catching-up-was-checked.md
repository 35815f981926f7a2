# Catching up was checked independently

Somebody who wrote none of it read [the lead](../decisions/the-lead-is-a-copy.md), suspended backlogs, the receive window, [the index](../decisions/messages-have-a-sealed-index.md),
[the storage limit](../decisions/a-limit-trims-the-oldest.md) and [verifying ahead](../decisions/a-backlog-is-read-ahead.md), and tried them in memory and with the command line on one local relay.
No way was found to reuse a key, to encrypt for a removed member with honest relays, or to lose, double or reorder a send.

**Found.** All were first seen by reading.

- [N410](../bugs/n410-a-previewed-backlog-expires.md): a backlog that was only previewed expired. It was narrowed, and then fixed.
- [N411](../bugs/n411-an-acknowledged-message-could-fail.md): an acknowledged message could end as unknown.
- [N412](../bugs/n412-an-old-process-left-messages-unindexed.md): messages that an old process saved during an upgrade were not indexed.
- A preview's `position` was read after its messages, so it could pass a message that had come in between. It is now read first. That race was not reproduced, and has no test.

**Held.**

| Trial | Result |
|---|---|
| 400 seeds of 60 random steps in memory: short visits, stalled backlogs, kills, reboots, failovers, rotations, and another member's removal and return | 4,005 early acknowledgements, each later saved just so. No key was reused, and all messages came once and in order. The tests keep 16 seeds. |
| After the fixes, 3,000 seeds of the simulator from 64249623332340, with `HAWSER_HARSH=lead,churn,people,strict,days,backups` | All passed. |
| 25 `send --once` behind 160,000 messages, each tried twice under a kill after 10 to 180 ms, and then repeated | Each arrived once, in order. |
| `read -n1` and `send`, three times each, behind 2,000,000 messages and 4,000 commits | 0.8 to 1.4 s, and 0.9 to 1.1 s, on a shared machine. |
| `read --follow --all` beside five `send`s at once | The follower, `read --all` and the other member agreed on 160,031 messages. |
| A home of 0.1.0 with 30,010 entries, whose first command was killed after seven different delays, five of them inside a transaction | `read --all` and `search` printed byte for byte what 0.1.0 does. |
| `storage --limit` under five kills; a backlog read under a limit of 1 MB | What was left was the end of the history, and `search` agreed with `read`. The reader who had missed messages met a gap. |

**Only read.** The web app's part, the receive window, and verifying ahead. A batch can only accept: if it fails, each signature is checked singly, and a message that is not then known to be valid takes the old path.
Its key is used only if it is the very one that the device's own ratchet gives next. Lying relays, poison and old backups rest on the authors' tests.

**Left as it is.**

- A script that takes its first position from a plain `read --json`, behind a long backlog, gets the backlog and then those lines again from `--after`. The changelog has the upgrade step.
- A preview shows no additions, removals or undecryptable messages.
- `attach`, `react`, `edit` and `delete` wait for the whole backlog.
