# A native device's messages have a sealed index, and are erased when saved

## The problem

With 2,000,000 stored messages, `read -n1` took 7 s and 878 MB, and so did `search` and `react`. Each unsealed the group's whole timeline and folded it. `read` needed
that only to erase deleted and expired words, and to count what was unread. `groups` folded all that was unread, and a follower folded everything again at each edit.

## Options

These were weighed by argument. Only the last was built.

- **Store the fold, as a browser does.** It has no entries, and `read --after` must give each edit and reaction at its own position.
- **Index columns in SQLite:** record, target, mention and expiry. That is the least code, but a copy of the file would show without its key which messages were reactions,
  to what, and which mention the user. Counting unread messages would still visit each.
- **Keep each amended message's state in a side table.** Its words would be in two places, and both would have to be erased.
- **Sealed blocks of 1,024 slots, each with a sealed summary.** Chosen. Only a block's range of records is in the clear, and relays know those.

## How it works

A slot has a message's record, whether it counts as unread or mentions the user, its timer, and the positions of its last edit and last reaction. Each of those points to the one before.
A list in the slot would have let one member's reactions grow a block without bound.

The index holds no rule about what an edit or a deletion does. It finds the few entries of one message, and a `Conversation` of those decides. So saving a reaction unseals no entry,
an edit two, and a deletion reads every edit only if it counts. `the_index_answers_and_erases_as_a_whole_conversation_does` compares it with the whole fold on random timelines.
That test found a fault in the fold itself: declining a request left the words of a failed disappearing message on the disk for good. They now go with the request.

Opening a group still reads one summary for each 1,024 messages. A total for each group would end that, and was not worth a second thing to keep right.

A search reads a block at a time from the newest, so a word that is not there still takes time in proportion to the history. A filter of each block's words would have to be rebuilt at each
erasure, and was not tried. `search` prints its oldest hit first, which scripts rely on, so it streams only on a terminal or with `--newest-first`.

The migration from 0.1.0 indexes and erases in the one transaction that raises the version, so a kill leaves the old store. A store of 40,000 messages that 0.1.0 wrote was killed ten times
while opening, and then gave the same output for `read --all` and `search` as 0.1.0 did.

## Figures

From `scripts/backlog time`, one run each on a shared and overloaded machine, with the store in memory. Each cell is seconds, and then MiB.

| | 1,000, before | 2,000,000, before | 2,000,000, with the index |
|---|---|---|---|
| `read -n1` | 0.13, 32 | 8.8, 1,003 | 0.11, 30 |
| `read` | 0.22, 32 | 6.3, 997 | 0.15, 30 |
| `groups`, with all unread | 0.12, 32 | 5.9, 1,000 | 0.10, 30 |
| `react` | 0.10, 30 | 5.3, 999 | 0.09, 30 |
| `delete` | 0.12, 32 | 10.1, 999 | 0.10, 30 |
| `search`, a common word | 0.12, 30 | 7.6, 1,007 | 0.11, 30 |
| `search`, no hit | 0.21, 29 | 5.3, 1,000 | 6.1, 31 |
| `read --new`, all of it | 0.11, 30 | 35.9, 999 | 21.0, 31 |

Indexing raised the CPU time of reading that backlog from 111 to 116 s.

What is left of a short command is mostly not ours: over half of the samples in `status` are AWS-LC gathering entropy from timing jitter, about 30 ms in each process.
Its build can leave that source out, but that changes where every key's randomness comes from, on relays too, and was not done.
