# An upgrade without the authority's key strands devices that slept through a shrink

Bug: FD5

Found by: the independent test of the fixes at `ea738072`.

Open: If a cluster shrank to half its size or less under an earlier release, a device that was away from then until its upgrade adds nobody, and soon sends nothing, until `hawser admin resume` is run with the authority's key.

**How it showed.** Seven nodes became three under an earlier release, while a phone was away. The upgrade was made from a folder without `authority/`, and nothing warned. That phone's `create` exited with 4.

**Cause.** The phone counts its seven stored relays, and wants the word of four. The earlier release's nodes signed no count as they left.

**Proof.** Suppose instead that there was no shrink, and three of the seven are captured. They hold the same keys as the three that remain here, so they can send the phone the same bytes, while the other four are kept from it.
A phone that believes the one believes the other, and then adds a revoked device on a minority's word, against P15. So it needs a signature that those three cannot make. The nodes that left made none, and the authority's is the only other that it trusts.

**What was done.** If half of the nodes that the cluster has had are gone, `resume` logs the authority's count even after a warm restart, or warns that it lacks the key. The guide to upgrades names the case.
The list does not say when nodes left, so the warning also comes where it is needless.

**Tests.** `a_device_that_slept_through_an_earlier_releases_shrink_adds_people_without_the_authority` is expected to fail. `resume_asks_for_the_authority_if_the_cluster_may_have_halved` shows the warning.

**Checked independently.** This is a trade-off, and no proof. The phone could also take the count from an operator's certificate, which three captured nodes cannot make.

**Tried,** in [a patch](../tried/an-operator-signs-the-count.patch) on `b5bc3c81`. Without the authority's key, `resume` signed the count with the operator's, and the nodes passed that on with her certificate. Only a device that had never had a signed count took it, after checking it against the TLS root.
It was a prototype, for native devices only, and the count was not yet in snapshots. It cured the first case: on real relays upgraded from `414cbc76`, at 80 ms, the sleeper made its group in 1.0 s.

But it let a thief in. With one node of three and an operator's key that had been revoked, such a device added a revoked phone, on a cluster that had never shrunk.
`a_revoked_operator_with_one_node_of_three_fools_no_device_that_has_no_count_yet` shows that on real relays, and passes without the change. A sleeper cannot be told that a key is revoked, as the captured node is all that it hears.
So every upgraded device would be exposed, in order to spare a few a wait that one command ends. By reading, the certificate is also the operator's pass to the places that no flood can take, and every device would have been sent it. The change was undone.

**The proof, with that case.** Whatever the upgraded cluster can sign without the authority's key, it signs with the three nodes' keys or an operator's. SECURITY.md trusts neither with device lists: only a majority of the nodes, which for this phone is four.
So three captured nodes and an operator's key, even a revoked one, can send the phone all that the honest cluster can. It must refuse them (P15), and so must refuse the honest cluster too.
That leaves the authority's signature, which is what `resume` gives. Every shrink under a later release signs its count as it goes.
