# The bindings hid people who had a place but no device

Bug: Y9

Found by: the independent test of connectors at `414cbc76`.

Dan's phone was revoked. A program removed all of `members` who were not on its list, and never saw him. He used his recovery code, and read on.

**Cause.** `members` listed only devices, `remove` took only those, and `Committed` left out changes to the roll.

**Fix.** `members` lists such a person with an empty `device`, and `remove` takes that. `Committed` has `staying`, `reserved` and `struck`. A separate call for these people would have left every existing program blind to them.

**Test.** The Python test that a person with no device is listed and can be removed, in the bindings' tests.
