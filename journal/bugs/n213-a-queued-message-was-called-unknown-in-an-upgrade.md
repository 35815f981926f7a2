# A queued message was reported as unknown during an upgrade

Bug: N213

Found by: an independent tester of the operator's tools.

**How it showed.** `send` met a relay of the other release, and exited with 8: "may or may not have been done. Another member can tell you." That member would say no, and the user would send it again.
But it was queued, and went out after the upgrade.

**Cause.** The command line took every rejection for a final one, such as a revocation. Its advice went by the kind of error, and not by the cause.

**Fix.** It exits with 4, and says not to repeat it. Release 0.1.0 still exits with 8. Two more pieces of advice were wrong in that way. A device that a later release had saved was told to check its disk, and is now told to update.
A link that a cold start had voided sent its user to the operator, and now names `devices link`.

**Tests.** `a_message_that_meets_a_relay_of_another_version_is_reported_as_queued`, `a_device_that_a_later_release_saved_is_left_as_it_is_and_its_user_is_told_to_update` and
`a_restore_that_nobody_proves_does_not_revive_a_link_whose_device_was_revoked`.
