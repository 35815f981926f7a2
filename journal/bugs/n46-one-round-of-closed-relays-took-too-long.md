# One round of dials to closed relays could take too long

Bug: N46

Found by: a test that failed when an unrelated change shifted its random numbers; by whom is not recorded.

**How it showed.** `closed_and_retired_relays_do_not_keep_an_idle_device_from_the_one_that_is_back` allows 70 s, and failed when an unrelated change shifted
the devices' random numbers.

**The cause.** After a dial that found no relay running, the wait was 12 s or a fifth of the search so far. A minute into an outage, four such waits
with their jitter, and the dials to retired relays between them, could add up to more than 70 s.

**The fix.** If the list has retired relays, it is now a tenth of the search, so the wait stays at 12 s for the first two minutes. Doing that for every
list would exceed the 30 dials in five minutes that `dials_back_off_while_every_node_is_down` allows.

**The cost.** Between the first and the fourth minute of an outage, an idle device with such a list dials closed ports up to twice as often. No running relay sees those dials.

**The test.** `nor_do_they_whichever_relay_it_is_and_whenever_in_the_first_minute` tries 600 outages.
