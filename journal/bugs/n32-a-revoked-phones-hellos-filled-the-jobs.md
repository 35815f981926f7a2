# A revoked phone's Hellos filled a node's jobs

Bug: N32

Found by: not recorded.

This is no separate bug. The fix for [H4](h4-futile-amendments-stalled-every-group.md) already gave the Hellos of an account's unenrolled devices a ration of the workers, so the report was withdrawn.

**Test.** `hellos_of_one_accounts_unknown_devices_take_only_a_share_of_the_workers`.
