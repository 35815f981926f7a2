# A second Challenge could bear any name

Bug: EG1

Found by: [the independent check of edges](../runs/checking-the-promises-with-edges.md).

**How it shows.** A captured edge greets a device, and then passes it a relay's Challenge on the same connection. The device signs it, so the edge can pose as that device at the relay, even after the edge is revoked. A captured relay could do the same at another. A stand-in with an edge's key got such a Hello from the real command line, and after the fix did not. No release had this.

**Cause.** Real clients [accept any name](m9-a-device-could-be-stranded-for-good.md), and their driver checks it against the link's certificate. It checked only the first Challenge, as the device answered no other. Edges then made the device answer more. The simulator's devices accept only the name that they dialled, so it could not see this.

**Fix.** An edge must use the name in its Referral, which must be an edge's, in every Challenge. A second Challenge from a relay ends the link. Checking every frame in the driver would have decoded all traffic twice.
A browser still cannot check a name, so a captured edge can refer it to its own address under another edge's name.

**Tests.** `a_second_challenge_gets_no_proof_in_anothers_name` and `a_referral_cannot_pass_an_edge_off_as_a_relay`.
