# After a power cut, a phone whose date is a day fast is refused until the operator answers

Bug: KA24

Found by: the review of the journal at `598afa08`. What follows is of that commit.

Open: After a power cut, a phone whose date is a day fast is refused until the operator answers.

- **What.** After any power cut, a phone whose date is a day fast is refused until the operator answers. So are earlier invitations and recovery codes. A device that an image refuses tries no other relay until it is opened again
- **Harm.** Hang
- **Recorded in.** `bugs/cs3-…:29-30`. Guide, but for the last: `CHANGELOG.md:10`
- **Evidence.** Inferred

**Fix.** In part: a device that is held back tries every other relay before it stops, in case the true cluster runs there.

**Proof of the rest.** Images whose clocks went back with them have the same disks and clocks as relays after a power cut. The phone's date is the only thing that differs, and a wrong date gives the same Hello as a right one. Serving that phone would let images fork its groups.

**Tests.** `after_a_power_cut_a_phone_whose_date_is_fast_is_served` is expected to fail. `a_device_that_is_held_back_by_some_relays_tries_the_rest_and_then_stops`. `an_image_whose_clock_went_back_takes_nothing_from_a_device_that_knows_better` has the refusal, with inputs that are the same in both cases.
