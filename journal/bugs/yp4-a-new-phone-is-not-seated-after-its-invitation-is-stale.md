# A new phone was not seated once its invitation was 30 days stale

Bug: YP4

Found by: the review of what the guides admit at `598afa08`.

Open: If no member of a group connects until 30 days after a new phone's invitation has expired, messages pass it by until somebody who may add people connects with this release, and on a cluster of one node until it is added by hand. Only senders of this release are warned.

**How it showed.** A person replaced her phone, and no member of a group connected until 30 days after her invitation had expired. What they then wrote passed her by, with no warning, until one of them added her by hand. Her `status` stopped listing the group as awaited.

**Cause.** Members take a seat as due only until `Grant::seat_by_ms`, so that an invitation that was never used does not let a captured relay into her groups for ever. The leader then forgot the phone.

**Fix.** Every member judges commits by that rule, those of 0.2.0 too, so it stays. But a member who may add anybody needs no such right. The leader now keeps the phone as *overdue*, and holds those members' messages until they have seated it.
They do so on a list that a majority of the nodes has attested, which one captured relay cannot forge.

**Limits.** Where only admins add, the others' messages go on until an admin connects, as waiting would let one member stop the group. They are warned, as in a full group. So is every sender on a cluster of one node, whose word alone must not outlast the date. A phone of 0.2.0 neither seats it nor warns.

**Tests.** `a_new_phone_is_seated_however_long_every_member_stays_away` was the expected failure. `a_stale_invitations_phone_waits_for_an_admin_where_only_they_add_and_other_senders_are_told` has the first limit, and `a_stale_invitations_phone_gets_what_a_member_who_may_not_add_writes` is expected to fail. One node has no test.
