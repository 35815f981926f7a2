# A device that is far behind saves commits before it reads messages

**The problem.** A device read its log strictly in order. If its connections were too short to catch up, a commit expired unread, and every later message was lost with it,
although the device had connected within 30 days. That was half of [M2](../bugs/m2-one-expired-record-cost-all-the-rest.md).

`absences.py brief_connections` shows it on three real relays. A device is killed on day 20, part of the way through 20,000 messages that two commits follow, and returns on day 40.

| Build | Old messages read on day 20 | Messages of days 20 and 40 |
|---|---|---|
| `a4df72f` | 8,008 | Both lost |
| With this change | 7,280 | Both read, after one gap |

**The rule.** With a backlog of over 256 KiB, a device asks for the commits after its epoch and saves them. At a Gap it applies those that have expired, by the same code as any
record, and skips the records between them. Poison, reseats, removals and cited proposals need nothing new, as a commit's record holds its proposals, its warrants and a reseat's Welcome.
Relays already stored commits as a stream of their own. The request is a general ranged read, so that previews of the newest messages can use it too.

**Options.** None of the rejected ones was built or measured.

| Question | Chosen | Rejected, and why |
|---|---|---|
| What to save | The commits | Each epoch's secrets would take less room, but applying commits early needs a second MLS state, and keeps secrets that a thief could use. |
| When to validate | When a commit is applied | On arrival would double the work on every commit, and need a second tree on disk. It would only stop a relay that can already cost a device its keys by a false Gap. |
| When to ask | By the backlog's size | By its age would spare a device that is one night behind. But if that device is then away for 29.9 days, the night's commits are gone. |
| Messages meanwhile | Unfollow, once a second page is needed | Withholding credit would stop the other groups too. Unfollowing at once would cost most backlogs a round trip for nothing. |
| Memory | Pages that the driver reads on demand | All in memory would be about 670 MB for a month of the largest group, by the load model. A driver must opt in, as one written for 0.1.0 would never answer. Such a driver still gets the fix. |

**Escrow** is wiped while commits are applied without their messages. Messages are what limits the epochs that a member may ask for, so stale limits could give a thief erased epochs. The same device used to wipe it on breaking off.

**Wrong guesses.**

- At first one Gap event covered all the expired records. The unit tests and the real relays passed, but 35 of 120 simulated runs broke P9: a Gap is documented to end at the next epoch that is entered.
  Now each stretch has its own event, and the timeline shows them as one. The checker is unchanged.
- The threshold was first a quarter of the device's credit. The simulator gives some phones 1 KiB of credit, so that changed the course of many ordinary seeds. No promise broke, but a rare path that the suite
  demands five times fell from 12 hits to 3 in seeds 0 to 199. In the next 400 seeds it had 20 before and 20 after. The threshold is now a setting of its own, and the simulator lowers it under `HAWSER_HARSH=behind`,
  which also lets the saved commits expire. The ordinary seeds never did.

**The cost.** A device with a long backlog downloads its commits twice, and writes them once. A load generator's devices have no store and ask for nothing, so no load test includes this yet.
The first page waits behind up to one window of credit, so a connection must last for that and for the new commits. [N244](../bugs/n244-messages-outran-the-first-page-of-commits.md) cut that from 1 MiB to 64 KiB: the relay now suspends a longer backlog, which replaces both the threshold and the Unfollow above.

**What was left.** An absence beyond retention, a second Welcome in the backlog, and a reseat that outlasted its key package. [Keeping key history](key-history-outlasts-messages.md) ended those.

**Tests.** `prefetch.rs` in the client's tests, `a_device_that_connected_briefly_reads_a_message_although_the_commits_before_it_have_expired` and
`every_promise_holds_when_phones_save_commits_that_then_expire` in the simulator, and `a_ranged_read_gives_what_was_asked_for_within_the_membership_and_nothing_else`, whose model the `requests` fuzzer shares.
