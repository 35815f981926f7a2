# The bindings made groups with blank names

Bug: VE7

Found by: the independent test of the clients at `8c198bde`.

**How it showed.** `create_group("")` succeeded, as did a text that began with a line feed.

**Cause.** The Rust library can make a group that has no name, and the bindings passed the text on unchecked.

**Fix.** They refuse a blank first line with `Invalid`. Any further lines are the topic, as before.

**Test.** The table of errors in [`test_bindings.py`](../../crates/ffi/tests/test_bindings.py).
