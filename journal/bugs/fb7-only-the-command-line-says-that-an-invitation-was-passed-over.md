# Only the command line says that an invitation was passed over

Bug: FB7

Found by: the independent test of the fixes at `5cf4e5b8`.

**How it showed.** A device whose invitation was used after a later one joins none of its owner's groups by itself ([J9](j9-two-invitations-for-one-person-that-are.md)). `hawser enrol` said so, but the web app and the bindings did not.

**Cause.** The check was in the command line.

**Fix.** It is `Device::is_passed_over`. The web app shows a banner until that is dismissed, and the bindings have `is_passed_over`.

**Tests.** "a device whose invitation was passed over says so", in `web/tests/linking.spec.ts`, and its like in `crates/ffi/tests/test_bindings.py`.
