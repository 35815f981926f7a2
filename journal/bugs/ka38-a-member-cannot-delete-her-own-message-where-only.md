# A member cannot delete her own message where only admins post

Bug: KA38, XF10

Found by: the review of the journal at `598afa08`.

Open: A member cannot delete her own message where only admins post, and an account with over 256 entries is not told which groups it awaits.

**A member's own message (XF10).** She has posted, an admin turns on "Only admins can post", and she can no longer delete it. The gate cannot tell a deletion from a post. An [aside](../decisions/a-restored-phone-asks-its-groups.md) would pass it, but earlier releases and a member who is cut off by a poisoned commit drop those, so the words would stay with some readers while she was told that they had gone. An admin can delete it, and the guide now says so.

**Tried,** in [a patch](../tried/a-deletion-passes-as-an-answer.patch): her deletions went under the purpose that the gate takes from any member. The test below then passed. But in `in_whatever_order_delayed_messages_and_their_changes_come_all_read_the_same`, a member whom a poisoned commit had cut off kept the deleted words. It was undone.

**Awaited groups.** A phone's list of them is empty if its account's list has over 256 entries, as that is too slow to read for each connection. The groups still seat it.
[Reading every list](../tried/long-lists-are-told-what-they-await.patch) was tried. One person's futile requests then cost the thread that applies the log 2 million steps, and `futile_amendments_hold_up_no_other_group` failed.

**Listing.** `groups` took 70 s for 4,200, as it made three calls for each, and the device looked over all its groups between two calls. It now makes them together. For 600 groups, in three alternate runs of a debug build, that took 0.33 to 0.38 s, where it had taken 0.63 to 0.70.

**Test.** `a_member_deletes_her_own_message_where_only_admins_post`, expected to fail.
