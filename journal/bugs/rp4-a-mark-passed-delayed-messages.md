# A mark passed delayed messages

Bug: RP4

Found by: reading the code at `598afa08`.

**How it showed.** A poisoned commit delays a message on one device, which then lists it after later ones. A mark at a later one, on either device, made it read on the other.

**Cause.** Marks took the order of the log for the order of every timeline.

**Fix.** A [span](../decisions/shown-is-not-read.md) has epochs as well as records, and a delayed message is a span by itself. A sibling's mark stops at the notice of a delay.

**Test.** `a_mark_passes_neither_what_was_delayed_on_the_reader_nor_a_delay_of_the_devices_own`.
