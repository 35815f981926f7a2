# `resume --last-ran` was ignored for disks from release 0.1.0, and a group forked

Bug: SC3

Found by: the independent test of the operator's tools at `e8b29c23`.

**How it showed.** Three founders were imaged before the upgrade from 0.1.0, and later replaced. On the third day `resume` took the images, although it was given the true date. An epoch got a second commit.

**Cause.** `resume` judged the disks' age by the date of their list of nodes, and skipped the check if there was none. Release 0.1.0 never dated its list.

**Fix.** The time of the logs' last entry stands in for a missing date. Such a relay does not offer to resume until it has applied its logs.

**Cost.** An upgrade from 0.1.0 that leaves the relays stopped for over a day needs `--last-ran`, like any such outage.

**Test.** `disks_whose_list_was_never_dated_are_dated_by_their_logs`.
