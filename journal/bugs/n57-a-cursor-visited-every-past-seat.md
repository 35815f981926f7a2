# Locating a cursor visited every past seat of its device

Bug: N57

Found by: reading, while the worst cost of each request was being tabulated; by whom is not recorded.

**How it showed.** It was found by reading, while the worst cost of each request was being tabulated. Members can remove and add a device about once a second, and each seat is kept for the retention period.
A Follow, an Enter, a Fetch and a Create then visited all of them on the node's thread, and so did every node for each further addition.

**Cause.** Each wanted one seat, and got it from a list of all the device's seats in that group.

**Fix.** After the first 16, the seat is found by a binary search on its record.

**Cost.** None.

**Test.** `a_seat_is_found_in_few_steps_however_often_its_device_has_been_removed_and_added`.
