# The simulator's phones discarded every list of relays

Bug: N26

Found by: a run of the simulator; by whom is not recorded.

**How it showed.** After eight nodes had shrunk to one and that one had lost power, an idle phone took minutes to find it again. The run failed P4, as the phone never heard that it had been added to a group.

**The cause.** The simulator's federation named no regions. A device ignores a listed relay whose region it does not know, so the first list made it retire them all. It then searched eleven dead addresses
as slowly as it would relays in service. Real federations name their regions, so the simulator had not been running what real devices do with a list.

**The fix.** It names them.

**What it cost.** Seeds give other runs than before.

**Test.** `a_phone_takes_the_list_of_relays_that_it_is_sent`.

This was checked independently, by reading. No check or limit changed, and the simulated phones now run more of the real client's code.
