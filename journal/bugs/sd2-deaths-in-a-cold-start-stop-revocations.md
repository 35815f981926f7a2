# Deaths that are declared in a cold start stop revocations

Bug: SD2

Found by: the independent test of the operator's tools at `5af2dfa2`.

**How it showed.** A power cut destroyed two of five nodes. The operator ended a waiting `declare-dead`, and ran `resume`. With one of the three later down, writes went on, but `devices revoke` failed, and a stolen phone read on.

**Cause.** Only an operator's command published the number of nodes, and `resume` did so before the deaths were in the list. A revocation waited for a majority of the old number.

**Fix.** That of [HC1](hc1-a-shrink-stops-revocations.md): the nodes sign their own number whenever it changes, and no revocation waits for an attestation.

**Tests.** `a_device_that_slept_while_five_nodes_became_two_still_adds_people` and `no_revocation_waits_for_an_attestation`.
