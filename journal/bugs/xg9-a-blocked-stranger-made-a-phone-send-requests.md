# A blocked stranger made a phone send requests

Bug: XG9

Found by: the independent test of the guards at `598afa08`.

**How it showed.** A stranger named a phone as the witness of many made-up groups, and it sent 749 kB in 30 s, against 6 kB.

**Cause.** The relays prompted whoever was named, and the device answered each prompt.

**Fix.** One person can have one device prompted 256 times at once, and then 4 times a second. The phone now sends 17 kB. A block does not stop prompts, since two admins of a frozen group may have blocked each other. See [the decision](../decisions/frozen-groups-are-paid-for-by-their-reporters.md).

**Test.** `one_person_can_have_a_device_prompted_only_so_often`.
