# A linked device took a recovered phone's seat

Bug: DM1

Found by: the simulator, with `--people --direct`, in seed 101.

**Symptom.** A recovered phone linked a tablet while a group's other members were away. The tablet was seated, the phone never was, and it missed every later message. Any group could do this.

**Cause.** The two share a serial, and a turn carries one device for each. The phone was due, and the tablet was owed a seat as its owner had none left. The lower id won. [J2's test](j2-a-linked-device-took-the-phones-seat.md) covered only a reserved place, where a linked device is owed nothing.

**Fix.** A device that is only owed a seat yields to one of its serial that is due.

**Test.** `a_device_that_a_recovered_phone_has_linked_does_not_take_its_seat`, which fails without the fix.
