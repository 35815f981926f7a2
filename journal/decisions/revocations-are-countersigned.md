# A revocation is countersigned, and members pass it on

## The problem

A device may revoke any other of its account, and any member may then remove the target by carrying that evidence in a commit. In `e5c4575` members checked only that
the signer had a certificate, so a revoked phone could evict its owner (`a_revoked_phone_evicts_nobody`). There was also the opposite fault: a relay could confirm a revocation and then
hide it from every group, and the thief kept reading.

The two pull against each other. If members believe any signed revocation, a dead phone can halt its owner's groups. If they believe only what the relay logs, the relay can hide it.

## Options

None but the last was built.

| | A dead phone's revocation | A hidden revocation |
|---|---|---|
| The relay checks warrants against the list, and members do not | Refused in a commit | Stays hidden |
| Members pass on signed revocations, and ask the relay whether each is in the list | Harmless | The relay says no |
| Members pass on the whole list as evidence | A dead phone shows the list as it was before its death, with its own entry added | Spreads |
| **The relay countersigns a revocation when the list takes it** | Has no countersignature | Spreads, and the relay cannot deny it |

## The choice

Each node has a `directory.key` that the authority endorsed. It signs one kind of statement, and only the log's acceptance releases the signature. A revoker that is confirmed without one in its list
tells its user that the list was rewritten. The authority's own revocations need no countersignature.

A member that holds such evidence encrypts nothing else in that group until the device is gone. If no departure is logged in 10 s, it sends the evidence as a message, and every
reader then stops too. So the relay can halt the group, which it always could, but cannot keep it talking to the thief. With an honest relay nothing is sent
(`an_honest_relay_makes_no_member_spread_a_revocation`). Each member waits a further random 10 ms for each member, so that in a group of 8,000 few speak before they hear the first.

A group that is silent because of this makes no Posts, and Posts were how members offered to commit a departure. `NEED_DEPARTURE` makes that offer instead.

## What is left

A captured relay with a dead phone can countersign anything. A relay can also drop all messages from the member that knows. Both need a witness outside the relays.
