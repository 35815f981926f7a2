# A command ends before its many groups are offered

Bug: XL5

Found by: the independent test of the limits at `598afa08`.

**How it showed.** Somebody was added to 2,000 groups. On day 14 `status` exited with 0 after 0.1 s, had heard of no group, and asked for no hold. On day 40 the messages had expired. `requests`, `groups` and the bindings' `catch_up` likewise gave nothing.

**Cause.** A relay finds the offers of a device with over 256 memberships in slices, some milliseconds after Ready. Nothing marked their end, so a device with few cursors counted as caught up at Ready.

**Fix.** Ready gives the id of an Offered that ends the Hello's offers, and a device is not settled until that has come. That holds for every device, as a few offers follow the Heads too. Until version 7 is in force a device asks for its offers again, since only that answer has an end.

The wait for a Hello's offers is repeated after 30 s, and not 4 s as other requests for them are. Every device of a crowd awaits them, and a relay that is late must not be asked for more.

**Cost.** About 8 bytes for each connection. During an upgrade, one more round trip and scan for each.

**Tests.** `a_device_is_settled_only_once_the_offers_have_ended`, `ready_gives_the_id_that_ends_the_hellos_offers`, and `audit/bugs/signal/xl5_a_command_ends_before_its_many_groups_are_offered.py`.
