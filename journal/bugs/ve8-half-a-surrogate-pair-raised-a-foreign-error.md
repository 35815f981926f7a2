# Half a surrogate pair raised a foreign error

Bug: VE8

Found by: the independent test of the clients at `8c198bde`.

**How it showed.** `send` raised Python's or Java's own error of encoding, which a handler of Hawser's errors did not catch.

**Cause.** UniFFI's generated code encodes strings before Rust sees them. In Kotlin it has by then cloned the client's handle, which it did not free.

**Fix.** `scripts/build-bindings` has both raise `Invalid`, for any string argument, and has Kotlin free that handle.

**Tests.** The table of errors in [`test_bindings.py`](../../crates/ffi/tests/test_bindings.py), and [`BindingsTest.kt`](../../crates/ffi/tests/BindingsTest.kt).
