# The audit's scene of expiry crashed

Bug: FC4

Found by: the independent test of the fixes at `bf903d15`.

**How it showed.** `audit/run.py BINARIES expiry` ended in a NameError.

**Cause.** M2's fix took the scene's doubt away, and that edit left half of a line behind. `make test` does not run the audit.

**Fix.** The line is gone. No scene now ends in a doubt, so only `insiders.sh` and the client's tests cover that part of D50.

**Test.** That scene.
