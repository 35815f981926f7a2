# One relay with a slow link holds up downloads that the others could serve at once

Bug: ZE1

Found by: the independent test of the fixes that followed `598afa08`.

**Steps.** Of nine relays on default settings, one can send only 1.5 Mbit/s. Three people save files of 20 MiB, and a fourth saves small photos. The control pauses that relay instead. Its tester withdrew it, but it repeated: the files took 23 to 37 s, and one photo 7.8 s.

**Cause.** A part was read from its plain rows, so over half of the parts waited for that relay. A whole part costs the same bytes from any rows.

**Fix.** A holder that has refused, or has been four times as slow as the others, is *slow* for 10 s. A read of whole rows then decodes from others. In one run the files took 7.8 s, and no photo over 0.8 s.

**Tests.** `blobs_are_read_from_other_holders_than_one_with_a_thin_link`, and `audit/bugs/durability/ze1_one_slow_relay_holds_up_every_download.py`.
