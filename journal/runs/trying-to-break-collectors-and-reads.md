# Trying to break collectors, reads and attestations

An independent review, by a model, of [collectors](../decisions/a-collector-saves-the-second-round-trip.md), Lookups by ReadIndex, attestation at the Claim, unattested names, and a draft of checking members by range.
It was mostly reading. Nothing was run on real relays.

## Found

| What | How it is known | Outcome |
|---|---|---|
| [CO1](../bugs/co1-a-follower-was-elected-by-former-voters.md): two leaders after a change of voters | A scene | Fixed |
| In the draft, nodes attested a newcomer's fellow members as valid from their own state. Only a leader checks a list entry's signatures, so a captured one could log a forged device, and every node would attest it. A device that fetches the list checks them itself | Reading | Removed from the draft before it was merged |
| With a revoked phone's keys, one relay can show a display name of the thief's choosing to a device that does not know of the revocation | Reading | SECURITY.md now says so |
| A running follower that is put back with its memory panics in `raft` at a heartbeat that commits what it has forgotten | A scene: `put_back` of node 5 of ten, after one proposal | Left, within [N44](../bugs/n44-a-relay-resumed-with-its-memory.md) |

By reading, the process that follows that panic keeps its ids until the next such heartbeat, and then halts cleanly. Halting at once takes two lines in `Replica::step`, and passed the scene.
But `random_faults_expose_a_node_that_keeps_its_old_id` knows its planted bug by that very panic, and then failed, so the change was undone. One of its runs showed a fork, which would be a better symptom.

## What held, by reading

| Attack | Why it fails |
|---|---|
| A deposed leader's batch is cleared by old witnesses | A witness names a prefix that exists only once the batch is closed, and answers only in its leader's term |
| A kept id witnesses in a term that it has left | Its votes waited for the later term's write, and its promise is saved |
| An emptied node's early acknowledgement counts for an entry that its new id need not fetch | It goes with the follower's record when the new id is taken on, and that id's goal covers all that was counted before |
| A failed handover or a step down reuses an index | The first keeps the reservations, and the second never leads that term again |
| A lost question, or a change of voters, leaves a reservation waiting for good | A confirmed round implies its entries, and an overdue one is repeated to all from what each has promised |
| A read misses an entry that only followers have logged | Only a successor could have committed it, and the round shows that there was none |
| A read waits for good on a log that is longer than its leader's | That tail is cleared, so the leader logs it, or a later term commits or cuts it |
| A captured leader names an old index, or logs a Claim's nonce early | The reader waits for all that it has logged, and the nonce's entry comes after that. Cutting the log by a later term was possible before (A25) |
| A captured relay alters a Lookup that it passes on, or has another shard's list signed | The statement covers the nonce, handle and ids, and a node signs only lists of the shard that it has read |
| A captured relay alters the range of a daily check | The device verifies the signatures against its own ids |

Cold starts, snapshots and full disks were read only where they meet reservations and promises.

`scripts/cluster-mutants one-witness-short no-checksum` ran for the first time. Its control passed, and both mutants were caught. The other nine were not run.
