# After several restores, a cluster can wait until disks are emptied by hand

Bug: KA23

Found by: the review of the journal at `598afa08`.

Open: If a minority is put back from before both a cold start and the return of a removed node, the cluster can wait until those disks are emptied by hand.

It was found by reading the limits of [SD3](sd3-a-fork-after-a-call-off.md) and FE3, and has three cases. In each, nothing is lost, and the cluster goes on once the restored disks are emptied.

| Case | State |
|---|---|
| The key of the leader that added a node again has been renewed since | **Fixed.** Its proof was under the TLS key with which its process started. It is now under its directory key, which is never renewed. Earlier proofs still count |
| A cold start came between that leader's image and the addition | Open, and now shown in the simulator |
| Two interrupted cold starts' marks are in the other order | Open, and not shown |

**Why the second has no fix yet.** The proof covers the log's branch, so that an addition which a restore of every disk has lost proves nothing. To the restored node, a later branch and a lost one look alike, and believing the wrong one lets in a node whose key was thrown away. So it refuses.

**Attempt.** With [a proof that covers no branch](../tried/a-readmission-for-any-branch.patch), the second case's cluster went on, and the other 17 scenarios of expiry held. But the proof's own test failed: a node took an addition that a restore of every disk had lost. That trades a wait for a stranger's vote, so it was not kept. To tell the two apart, a list must carry the signer's branch, which changes its format. The third case has had no attempt.

**Tests.** `a_proof_holds_only_for_its_signer_its_node_its_branch_and_earlier_lists` has both keys; no test renews a real relay's. `such_a_minority_rejoins_if_a_cold_start_has_followed_its_backups` is expected to fail.
