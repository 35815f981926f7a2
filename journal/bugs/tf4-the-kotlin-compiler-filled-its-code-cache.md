# The Kotlin compiler filled its code cache

Bug: TF4

Found by: CI, once.

**How it showed.** `scripts/test-bindings` failed before any test, with "Out of space in CodeCache for method handle intrinsic".

**Cause.** The script stops the JVM at its first tier, to compile sooner. That also cuts the code cache from 240 MB to 48.

**Fix.** The script asks for 240 MB.

**Test.** None but the script, which had passed with the smaller cache in most runs.
