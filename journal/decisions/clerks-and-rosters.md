# A clerk is a delegated key, and a roster is applied by comparing

**The problem.** A trial as the customer showed that every invitation and every lost phone needed the authority's key, which was meant to stay offline, and the operator's, which can remove nodes.
People were invited one command at a time, and a new worker's groups came as a stranger's requests ([M17](../bugs/m17-a-paused-request-loses-messages.md)).

## Clerks

Only the chosen options were built. The others were weighed on paper.

| Question | Chosen | Not chosen |
|---|---|---|
| Who checks a clerk? | Every member, from a delegation in the grant. It costs each such leaf about 130 bytes and a third signature | A relay that signs for clerks could mint readers |
| How does it reach the relays? | Through any enrolled device, which could already send grants and amendments | The operator's port would need a second kind of caller |
| Where is an amendment's delegation? | In `signer_key`, which the signature already covers | A new field would change amendments inside released snapshots and stores |
| How is it revoked? | By an entry in every shard, which orders it against each enrolment | With one shard's entry, nodes would apply another shard's enrolment differently |
| When does it end for members? | Its invitations may not outlast it, which needs no clock | Ending its devices too would cut off a workforce every year |

Reading the first design for attacks found four holes, all closed before it ran:

- A scope is of handles, but places and rights go by account. A clerk could have signed an outsider's account id under a handle of its own, and a captured relay would have had it seated. A place now takes only its own handle.
- A member with a revoked clerk's key could have shown a revocation straight to a group. It now needs a relay's countersignature, as a device's does.
- One invitation with the highest serial would have kept a person from ever being seated again.
- The authority's entries in a device list are unlimited, so a thief's would have been.

Members still do not learn of a clerk's revocation. [SECURITY.md](../../SECURITY.md#clerks) says what that leaves.

## Rosters

A run keeps no record of progress. It looks everyone up, and does what is missing. The one thing that cannot be looked up is an invitation's secret, so all are written to disk before any is registered.
Deriving them from the clerk's key would have needed no file, but its thief would then have had every grant key that it ever made.

Additions are ordinary intents, which already yield to a later removal. A name matches only a group that the officer administers, or a stranger could make "Payroll", add her, and be handed its staff.
A grant names its inviter, for 20 of those bytes. In the invitation alone it would have needed a new stored record, and passing on to each linked device.

Two thousand new people in 100 groups, one of which had them all, took 16.6, 17.2 and 19.1 s on three relays on loopback. Of the first, 4.1 s was looking them up, and a repeat took 4.4 s. That is a debug build, on a shared machine
with a load average of 190 to 350. The command used 4 s of processor time, so it mostly waits: it has 48 people in flight, and each step ends with a lookup. It was not timed across regions.

## Successors

Off-boarding the officer would have left each of her groups to its member of longest standing, who is whoever enrolled first. The closure now lists successors, and each group takes the first that it has.
One name would not do, as her groups have different members, and a name for each group would have shown all her groups to the members of any. Having the successor promoted first needs the leaver's help.
This gives the authority nothing new, as it could already become the admin. It is a new action, since a field in `Close` would have changed released snapshots.

## Links

An invitation listed every relay, which at 40 relays was too much for a QR code. A link now keeps six, spread over the regions and chosen by the invitation's key, and the fallback address.
The first greeting brings the rest, as it already did for a device whose list was old. With nine relays on loopback a link had 1,079 bytes, and a QR code holds 2,953. No camera has read one.

## A second reading

A model that had not written this read it against SECURITY.md. With honest relays it found no way past a clerk's scope, term or revocation to a person's devices or groups. It found these:

- **N572, fixed.** `revoke-clerk` cancels that clerk's invitations, and a roster replaces no cancelled one. So the next clerk's run said "nothing to do" of people who could never enrol. They are now reported as problems
  (`a_roster_reports_someone_whose_invitation_ended_with_its_clerk`).
- **N573, fixed.** `revoke-clerk` cancelled invitations one at a time, between the devices that it listed. They are worthless by then, and a thief can make 256 for each account, so he could have held up the list of his devices for hours. Devices now come first.
- SECURITY.md did not say that a clerk can open any number of accounts, that clerks share one allowance in a list, or that a thief's devices can link others after they are listed. It does now.
