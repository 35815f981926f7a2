# Someone was shown as gone who read on

Bug: A15

Found by: the independent review of `48cb672` (races between requests; the web app).

**How it showed.** Someone with a phone and a tablet left a group on the phone. `hawser read` showed the others "Left or removed: rui", and the tablet
read on. The web app said the same of someone whose only device was swapped for another in one commit.

**Cause.** The timeline says which of the people in a commit have other devices in the group, and the command line's text ignored that. The timeline itself
did not count a person as staying if one commit removed her only device and added another.

**Fix.** The command line words a change to the devices of someone who stays as that, and not as a joining or a leaving. The timeline counts someone whose device is swapped as staying.

**Cost.** None.

**Tests.** `someone_who_leaves_on_one_of_two_devices_is_not_shown_as_gone`, `someone_whose_only_device_is_swapped_in_one_commit_stays`, and the browser's
`web/tests/notices.spec.ts`, which now forces the swap into one commit by holding an adder's Ask while the old phone is revoked.

Checked independently: the changed browser test is stricter, as it demands the exact notice, and it fails with "dana joined. dana left or was removed" when the fix is taken out.
