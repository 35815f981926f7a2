# A roster added the wrong person

Bug: F6

Found by: the independent test of the leads from a review at `414cbc76`.

A row for the new worker `İpek` added `ipek`, who then read those groups.

**Cause.** The directory also finds a handle that nearly fits, and the plan took whichever account came back.

**Fix.** A roster and `clerk invite` take an account only if the row selects its handle. A near one is the row's problem. `add` and `create` print the handle that they added.

**Test.** `a_roster_takes_nobody_whose_handle_only_nearly_fits`.
