# A member whose removal was logged became an admin, and the group stayed halted

Bug: N310

Found by: the simulator, once [consensus had its own thread](../decisions/consensus-has-its-own-thread.md) and every seed had a new schedule. The fault has nothing to do with threads.

**Cause.** A commit may leave a logged removal to the next if that came during its turn, and its warrant will still be good. We checked only that the asker stayed. Here the commit removed the last admin,
and the removal's target succeeded her. Where anyone may remove anyone but an admin, the warrant was then void. The leader went on handing it out, and each member refused it and blamed the relay.

**Fix.** Such a commit is refused, as one that removes the asker already was, and the next turn carries both removals ([`removals.rs`](../../crates/sequencer/src/scheduler/removals.rs)).

If the warrants did not fit one turn, the next turn would have been the same, so such a commit was at first still taken. Now [the leader orders the warrants](../decisions/succession-is-committed-in-order.md) with an admin's leave last, so the next turn differs.

**Test.** `a_member_whose_removal_is_logged_does_not_succeed_the_last_admin` and `a_halt_ends_although_the_last_admins_successor_is_among_more_removals_than_fit_one_commit`.
