# A stranger's backlog delays the first change after accepting

Bug: N148

Found by: the control run of `make mutants`.

Open: If you accept a group in which a stranger has posted many megabytes, your first change to it waits until your device has read them all, which can take over 10 s; nothing is lost, but a seed of `make mutants` can fail on this.

**How it showed.** Hostile seed 868 fails P16, and with it the control of `make mutants`. A phone accepted a stranger's group, which it had paused for its quota, and its user at once asked for an addition there. That waited for over 10 s.

**Cause.** The stranger had posted about 160 large messages, and a device must read the log to its end before it can commit. A gateway asks for one page of 128 KiB at a time. In that seed nothing recent is kept in memory and each disk job takes up to 50 ms,
so the phone read about ten records a second. It was catching up, and its other groups were not held up.

**Why it is not fixed.** Relays now [read ahead](../decisions/history-has-its-own-threads.md), which brings the wait after a minute's flood under 10 s. That cannot bound it, since the stranger can post for 30 days, and a device that skipped the backlog would lose messages that it is owed.
The check was not eased. At `c4d3fd3d` the control's 2,000 seeds all passed, in an optimised build without debug assertions. Every seed has had a new schedule since 868 failed, so that shows no fix. The mutants were not run.

**Test.** `an_addition_just_after_accepting_a_flooded_request_is_made_within_ten_seconds` covers a flood of a minute. `an_addition_after_a_far_longer_flood_is_made_within_ten_seconds` is expected to fail.
