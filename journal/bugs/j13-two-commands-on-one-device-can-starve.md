# Two commands that shared a device starved each other

Bug: J13, V3

Found by: the independent test of the record against every promise at `414cbc76`.

With a round trip of 0.1 s, two feeds sent almost nothing. On a slow link, two `save`s or two `read`s never ended.

**Cause.** Each handover drops the connection. The holder let go at once if it had only queued work, and otherwise after 2 s, or 15 s with a file, whatever it had got done.

**Fix.** One [lease](../../crates/client/src/native/lease.rs) covers questions and queued work. It counts from the connection, grows with the link's round trip and with each spell that achieves nothing, and lasts until a download that is moving is whole. Others wait for as long as the holder shows that it is alive.

**Cost.** A command may wait for one part of another's file, which is 21 s at 400 kbit/s, and up to 8 s for one that is looking for a relay.

**Test.** `spells_grow_until_a_slow_handshake_fits_and_then_leave_time_for_an_answer`, `a_download_keeps_the_device_until_it_ends_or_stands_still` and `a_process_keeps_the_device_while_its_queued_message_waits_for_a_connection`.
