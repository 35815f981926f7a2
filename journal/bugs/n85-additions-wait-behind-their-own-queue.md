# Additions with messages between them are made one after another

Bug: N85

Found by: a run of the simulator with hostile members; by whom is not recorded.

Open: If you queue several additions with messages between them, they are made one after another, so on a slow link the last can take over 5 s; nothing is lost.

**How it showed.** With `HAWSER_HARSH=gang,stormy,strict,people,churn`, hostile seed 91200239 had an addition in an honest group wait for over 5 s. No attacker had a part in it. It was the third that its user had queued, and each took about 1.5 s.

**Cause.** A newcomer must not read what was written before it was asked for, and must read what was written after. So each addition needs its own commit, which waits until the message before it is in the log, and the next message waits for that commit.

**Why it is not fixed.** Those round trips cannot overlap without giving a message the wrong readers, so a long enough queue exceeds any fixed bound. Claiming key packages ahead would save only some of them.
The simulator times a request from when it was made, and that check was not eased.

**Test.** `three_additions_with_messages_between_them_are_made_within_five_seconds_on_a_slow_link` is expected to fail. It first shows that one addition alone is in time.

[Batches](../decisions/long-additions-go-in-batches.md) do not help, as each of these additions is one person.

**Attacked independently.** The argument holds, as each message must be in the log before the next commit, and encrypted after the last. The 5 s are the simulator's limit. No request starves.
