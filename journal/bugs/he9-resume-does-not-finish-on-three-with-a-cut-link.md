# On three relays with a cut link, `resume` does not finish

Bug: HE9

Found by: the independent test of the fixes to relays at `ea4ca490`.

**How it showed.** Since the fix of [ED4](ed4-one-cut-link-stops-a-cold-start.md) every shard gets a leader, but `resume` timed out. Healing the link ended it. `status` also said that writes had stopped, while `send` succeeded.

**Cause.** Each end of the link led a shard in which the other could not get its vote back. A node told its peers that it voted only if it did so in every shard, so the third node counted neither, and had a negative `spare_nodes`. Both commands go by that figure.

**Fix.** A shard that goes on without a node no longer counts against that node's word that it votes.

**With an empty disk on the third node** there was a second cause. A cold start gave votes only to the two whole disks, which are a majority but had no link, so ballots were repeated for half a minute.
It now counts only the pledgers that its candidate hears directly, and gives the others their votes if those are too few.

**Not chosen.** `status` could have ignored the figure wherever every shard has a leader. That would have left the metric wrong and `resume` waiting, and would call a cluster sound for a moment after it has lost its majority.

**Tests.** `a_cluster_that_has_resumed_without_a_link_between_two_leaders_does_not_look_stopped` and `a_cold_start_ends_although_only_an_emptied_node_links_the_others` fail without the fixes.
[`he9_three_relays_do_not_resume_with_a_link_cut.py`](../../audit/bugs/restores/he9_three_relays_do_not_resume_with_a_link_cut.py) has real relays.
