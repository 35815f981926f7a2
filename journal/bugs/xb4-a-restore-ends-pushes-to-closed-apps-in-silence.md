# A restore ends pushes to closed apps, in silence

Bug: XB4

Found by: the independent test of the web app at `598afa08`. What follows is of that commit.

- Steps: switch Notifications on ("Even when Hawser is closed"). Back up, and close the app. A message is pushed. Restore, restart the group, and mention her.
- Expected: a push, or at least a warning from `admin restore` and in the guide.
- Got: no push in 12 s, against under 3 s before. Pushes came again once she had opened the app. So a member whose app is closed hears of neither the restart nor any later message.

**Fix.** A backup holds each device's live subscription, and a restore takes the device to be asleep. That needs the upgrade to be finished, and a backup of this release. Mutes are not saved, so a muted group's successor can wake the app until that is opened.

**Test.** `a_closed_app_is_woken_for_a_group_that_is_restarted_after_a_restore`.
`web/tests/push.spec.ts` has it with Firefox.
