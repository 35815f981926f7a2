# A member kept others out of a reseat by copying their public keys

Bug: X5

Found by: the independent review of `48cb672` (keys).

**How it showed.** Mallory stocked a last resort with the leaf key of an offline victim's, and poisoned a commit. The honest reseater's engine refused the
victim's package as a duplicate, so the victim lost every message until it returned.

**The cause.** Leaf keys must be unique, a last resort is handed to anyone, and nothing ties an encryption key to its owner. Preferring the older package is not
enough, because she can also put the key in her own leaf, and make her own package unfit so that the leaf stays.

**The fix.** Before it invites a reseat, the leader finds each member whose last resort's key is in another's package or elsewhere in the tree. It reads that member's
unclaimed one-time packages from history, and offers the last whose key is nowhere else
([`reseat_packages.rs`](../../crates/sequencer/src/scheduler/reseat_packages.rs)). Nobody has been handed that one, so nobody has copied it.
Failing that, of two last resorts with one key it offers the one that was stocked first.

No claim is logged, as that belongs to another shard. So the device treats such a package as a last resort: it keeps the secret, restocks, and soon rotates.
Members have now seen the package, and one could make a first Welcome for it to have its secret erased early. So a device that is added by a package which the
relay may still hand out restocks too, and it erases no spent secret while it is reading a backlog.

She could still have it erased in two ways. A group that was paused did not count as a backlog, and now does. And a crash could lose the Stock, so that the relay
went on handing out a package whose secret was gone. A device now restocks whenever the relay shows an earlier batch than its last.
And a device that held its limit of 1,000 secrets sent no Stock at all, with the same result. It now sends an empty one, which takes the old packages off the shelf.

**What is left.** A member with no one-time package left keeps its last resort, and can still be left out by a copy in the tree. Five people together can claim all 16, and they lapse
after 30 days. The same goes if history does not answer within two seconds. It then loses nothing: it rejoins when it is next online, and
[is given the keys](x3-a-poisoned-epoch-cannot-be-read.md) of the epochs that it missed.

**The cost.** The leader parses every member's last resort once for each reseat, on the thread that applies the logs. If any key is contested, the group's next commit waits for
those reads. A Turn for a reseat may hold one-time packages, which another client must expect. The relay's state has one more time for each device.
A paused group puts off the erasure of spent secrets, as an unopened request does, and a node that is behind can cause a needless Stock.

**The tests.** `a_member_cannot_keep_another_out_of_a_reseat_by_copying_its_public_key`, `nor_can_it_do_so_by_putting_that_key_in_the_tree` and
`a_one_time_package_that_a_reseat_borrowed_is_replaced_and_its_secret_kept`.
`a_borrowed_package_keeps_its_secret_while_the_reseated_group_is_paused` and `a_borrowed_package_is_taken_off_the_shelf_although_a_crash_lost_the_stock` show the later two, and
`a_borrowed_package_is_taken_off_the_shelf_of_a_device_that_has_no_room_for_new_ones` the last.
`a_member_with_no_one_time_package_left_is_reseated_although_its_key_was_copied` shows that a member which is left out all the same reads what was sent meanwhile.
