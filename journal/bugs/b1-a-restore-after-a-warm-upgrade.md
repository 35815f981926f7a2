# After an upgrade that kept the votes, a restore let revoked phones back in

Bug: B1
Found by: the independent test of upgrades at `414cbc76`

Relays were upgraded from 0.1.0 with `run_dir` kept, and backed up. Nine phones were linked and revoked, and every relay was restored. Five of the phones enrolled again.

**Cause.** A cold start from a membership of format 6 is taken for the upgrade itself, and voids no links. After a warm upgrade only shard 0 logged a new membership, so every other shard's next cold start was excused.

**Fix.** A leader that finds a membership of format 6 logs it again in the present format.

**Test.** `a_leader_that_kept_its_vote_through_an_upgrade_logs_its_membership_in_the_present_format`.
