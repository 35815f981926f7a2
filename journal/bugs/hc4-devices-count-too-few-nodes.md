# Devices can take a minority's word for a device list

Bug: HC4

Found by: the independent test of the fixes at `8495624a`.

**How it showed.** One node of three was enough after an interrupted `admin add`, and for a device that last connected during a drain. Four of nine were enough for a device that `414cbc76` had linked.

**Cause.** Without a signed count, a device counts a list of relays that may omit nodes.

**Fix.** [The nodes sign their own number](../decisions/the-nodes-count-themselves.md) whenever it changes, and every hour. A device that gives another number is sent that as it connects.

**Test.** `devices_learn_of_growth_without_the_authority_and_of_a_restore_from_before_it_by_resume` and `a_device_that_was_away_takes_each_count_that_a_majority_of_the_one_before_has_signed`.
