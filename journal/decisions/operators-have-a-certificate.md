# An operator proves itself with a certificate of its own

**Problem.** Anyone who can remove nodes can destroy history, and status must be readable from another machine
just when the cluster takes no devices.

| Option (only the last was built) | Why not |
|---|---|
| A shared token | Every relay would hold it, so one captured relay could remove the rest |
| Orders signed by the authority | The key that mints members would come out for every `status`, and we would need our own guard against replays |
| Any certificate from the root | Nodes hold those |
| **Mutual TLS, with a name that no node may have** | |

The one port also speaks plain HTTP, for probes and Prometheus, and tells the two apart by the first byte. A
revocation is still signed by the authority, since members check it and do not trust relays.

**Devices learn of relays from relays**, unsigned. Signing the list would need the authority for every drain. So a
device retires the relays that a list leaves out, and never forgets them: a captured relay can delay it, but cannot
keep it from the others.

**Not built:** revoking an operator's certificate, and replacing the root.
