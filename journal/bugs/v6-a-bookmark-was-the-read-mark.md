# A bookmark was the read mark

Bug: V6
Found by: the independent test of devices at `414cbc76`

A bot whose bookmark was named by a group's id skipped what its owner had read, and the other way round.

**Cause.** Bookmarks, read marks and the command line's own marks were notes with one prefix.

**Fix.** Callers' bookmarks have their own, and the command line uses `Client::mark`. The migration to store 4 copies every old note, as each may have been either.

**Cost.** On a migrated device, a new bookmark with one of those names starts where the old mark stood.

**Test.** `a_bookmark_is_no_mark_of_the_devices_own_whatever_its_name`.
