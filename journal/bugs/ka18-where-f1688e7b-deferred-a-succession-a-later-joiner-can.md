# Where `f1688e7b` deferred a succession, a later joiner can post against the rule, or displace the heir

Bug: KA18

Found by: the review of the journal at `598afa08`.

Open: Where `f1688e7b` deferred a succession, a later joiner can post against the rule, or displace the heir.

**What it takes.** A group that 0.1.0 opened to removals lost its last admin under `f1688e7b`, and no member of that time has connected since an upgrade. The first that does [ends it](../decisions/no-succession-is-deferred.md).

**Cause.** The deferral wrote "anyone may post" into the policy, and the relays kept no note of the earlier rule or the heir. A later joiner has none either.

**Tried,** in [a patch](../tried/a-deferred-group-waits-for-its-oldest-member.patch). The relays took no message in such a group, and a late succession only from its oldest seat, which has seen the deferral if any has.
The test below then passed. But `the_successor_is_named_although_no_upgraded_member_that_saw_the_admin_go_is_left` failed, as nobody else could end the wait.
So a group that works today, and in which anyone could always post, would be silent for as long as one phone stayed away. That is worse, and it was undone.

**Not built.** Key history has the deferring commit and the tree before it, for 730 days. A leader could search those for the rule and the heir. Devices would also have to fail their messages on the relay's word, which is why an earlier attempt was dropped.

**Test.** `a_deferred_succession_does_not_open_a_group_to_posts`, expected to fail. The heir's case has none.
