# `renew` replaces a working key by a revoked one

Bug: FD1

Found by: the independent test of the fixes at `ea738072`.

**How it showed.** After `revoke-operators`, `operator/` was copied to another operator. Her `admin renew` succeeded, and the nodes then refused her key.

**Cause.** The new certificate took its generation from `federation.toml`, which had not been copied. It came with HC2's fix.

**Fix.** A folder's generation is the later of that file's and its own certificate's. So a renewal never lowers it, even while the cluster is down.

**Test.** `a_key_that_was_copied_after_a_revocation_can_be_renewed`.
