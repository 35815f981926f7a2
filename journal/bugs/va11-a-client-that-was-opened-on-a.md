# A client that was opened on a relative path fails once the program changes directory

Bug: VA11

Found by: the independent test of the clients at `414cbc76`.

**How it showed.** The bindings ignore `disappear`, and a client on a relative path dies when its program changes directory.

**Cause.** The folder's path was kept as given, and used again at each save.

**Fix.** The library makes it absolute as the client opens.

**Test.** The third of `crates/ffi/tests/test_processes.py`.
