# The checker blamed the relays for the wait of a device that never had a seat

Bug: LD1

Found by: `make audit` at `5af2dfa2`, with seed 304170381.

**How it showed.** `restless` failed with "a change waited for 42.91 s with a majority up".

**Cause.** The asker's own adder had gone offline as it asked, and was then removed. So the asker never got a seat, and its two requests were given up in the drain.
The checker left out the wait of a device with no seat only if it got one later. The same rule judges sends, so this may be behind that workload's earlier stalls (T5).

**Fix.** No wait counts that began without a seat. A violation now names the change that waited.

**Test.** `a_change_by_a_device_that_never_got_its_seat_is_no_wait_for_the_relays`.
