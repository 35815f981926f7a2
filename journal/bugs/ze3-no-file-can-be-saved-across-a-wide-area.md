# No file can be saved across a wide area on which 128 KiB take over 2 s

Bug: ZE3

Found by: the independent test of the fixes that followed `598afa08`.

**How it showed.** Nine relays on default settings have under 1 Mbit/s into each region. A photo of 2 MB is saved in another region than it was sent in. `save` gave up after 50 s, in which the link had carried 5 MB.
At first that did not repeat, as a whole region has enough fragments of its own. With one of that region's relays down it failed every time, in `598afa08` too.

**Cause.** A holder that is silent for 2 s is given up, and answers to probes wait behind the piece. That limit grows with the time that answers take, but an answer that comes after it was not timed.
So each piece was given up just before it came, and asked of the next holder, behind all those that nobody wanted any more.

**Fix.** Once a large piece has been slow to come, whether or not it was given up, large pieces have 12 s for the next minute, as those of a rebuild do.

| Into each region | Before | After, in one run on a busy machine |
|---|---|---|
| 0.8 Mbit/s | Not in 50 s | 26 s |
| 0.4 Mbit/s | Not in 50 s | 44 s |

**Cost.** For that minute, a holder that hangs and still sends heartbeats holds up a large read for 12 s, and not 2. The first pieces are still wasted. A link on which a piece takes over 12 s is no better off, but nine relays' heartbeats about fill such a link.

**Tests.** `pieces_that_take_longer_than_a_holder_may_be_silent_come_once_the_first_has`, and `audit/bugs/durability/ze3_no_file_crosses_a_thin_wide_area.py`, which now stops that relay.
