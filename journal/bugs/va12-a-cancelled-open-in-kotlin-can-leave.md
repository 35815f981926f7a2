# A cancelled `open` in Kotlin can leave a client that nothing can stop

Bug: VA12

Found by: the independent test of the clients at `414cbc76`.

**How it showed.** In Kotlin, a `Client.open` that was cancelled as it ended left a running client that nothing could stop. Python had the same fault.

**Cause.** UniFFI 0.33 turns a call's result into a raw handle as soon as it is ready. If the caller is cancelled before it takes that, nothing frees it.

**Fix.** `scripts/build-bindings` amends the one generated function in each language that awaits a call, so that it takes the result of a cancelled call and drops it. The script fails if that code has changed.
The library cannot do this itself, as it is not told whether a result was taken.

**Tests.** `cancelledOpensLeaveNoClient` in `crates/ffi/tests/BindingsTest.kt`, and the one with a cancelled open in `crates/ffi/tests/test_processes.py`.
