# During a shrink no device can revoke a stolen phone

Bug: HC1

Found by: the independent test of the fixes at `8495624a`.

**How it showed.** Two of five nodes were being removed when a third went down. Writes went on, but `devices revoke` exited with 5, and the stolen phone read on.

**Cause.** The new count of nodes was published only after history was recoded, and only with the authority's key. That command waited for an attested Lookup. It came with A25's fix.

**Fix.** [The nodes sign their own number](../decisions/the-nodes-count-themselves.md), and a shrink completes only once the old majority has. No revocation waits for an attestation: while a device's own list is in doubt, it signs over the empty prefix.
The command line catches up by a Lookup of nobody, which needs none either.

**Test.** `a_device_that_slept_while_five_nodes_became_two_still_adds_people` and `no_revocation_waits_for_an_attestation`.
