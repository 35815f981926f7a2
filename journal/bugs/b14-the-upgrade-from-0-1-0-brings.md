# The upgrade from 0.1.0 brought back a disappearing message that `search` had shown

Bug: B14

Found by: the independent test of upgrades at `414cbc76`.

**Cause.** That release counted each lifetime from the message's time, and kept no trace of a search. The conversion took all beyond the read mark for unshown, and gave it 30 more days.

**Fix.** What 0.1.0 received keeps the deadline that 0.1.0 gave it. Beyond the read mark it goes as an unshown message does: by the relays' time, and with a gap.

**Cost.** A message that was never shown goes when 0.1.0 would have erased it, where `414cbc76` would have kept it. The store cannot tell the two apart. A store that `414cbc76` has converted stays as it is.

**Test.** `a_store_of_release_0_1_0_is_indexed_and_given_timers_by_its_read_marks`.
