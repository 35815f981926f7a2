# Images whose clocks went back start by themselves

Bug: CS3

Found by: [the independent test of cold starts](../runs/trying-to-break-cold-starts.md).

**How it shows,** on real relays with default settings. Three were imaged, and grew to seven after the day's wait. The three were put back with their clocks and configurations, out of the others' reach. An epoch got a second commit 2.4 s later.
After a restore of all three with their clocks, an invitation and a link whose devices had been revoked enrolled again. With true clocks, both cases hold.
Machines with no battery-backed clock boot like that until they reach a time server, as they take the time from their disks.

**Cause.** [A power cut ends by itself](../decisions/a-power-cut-ends-by-itself.md) if the list is under a day old, and holds the invitations from before the start. Both go by the relays' clocks.
This is a case of [R3](r3-restored-founders-formed-a-second-cluster.md) that the wait for the operator had closed, and one of [N161](n161-a-forgotten-device-enrolled-again.md).
Its test, `restored_founders_wait_for_an_operator_even_if_their_list_has_not_expired`, ran on default settings, and now runs with no cap.

**Fix.** The images have the same disks, clocks and messages as relays that lost power just after their backup, so only word from outside can end it. There are three parts.

1. A cluster outgrows a cap only on the operator's promise, and no longer by waiting a day.
2. Holds have no dates. Each cold start draws a nonce, which `Ready` and `admin status` give until the operator has answered. Meanwhile a grant or a link enrols a device only if its signature covers that nonce.
   `resume --cancel-invitations` still voids by date, so it first waits until the cluster's time has passed the operator's own.
3. Meanwhile a relay refuses any device by whose clock its list has expired. An image renews that list by its own slow clock, so it stays as far behind. `resume` asks such a cluster for `--last-ran`, as if it had not started.

| Other option | Why not |
|---|---|
| No cap by default | Every power cut waits for the operator again |
| Start unaided only once the kernel says that its clock is synchronised | The start waits for a time server, and for the operator on machines that never say so |
| Take an invitation that was *registered* since the start | Any device can register a grant, so a clerk's needs a nonce anyway, and each shard would have to log when it started |
| Save each device's skew, so that a wrong clock is never refused | A phone whose clock had since been put right would report an early time, and an image would take it |

**Cost and limits.** Until the operator answers, a phone that is started with its date over a day fast is refused, and told why. One that was running corrects its clock by the last `Ready` from before the hold, so an image cannot correct it.
Codes that are made offline wait too. So does a link from a device that stayed connected throughout, to a relay that did not restart, until it reconnects. A device that an image refuses tries no other relay until it is opened again.
A device whose own clock went back as far cannot tell. A clock that is put back only partly, and wrongly in the same way as some device's, can gain an image up to a day.

**Tests.** Those of `old_clocks.rs` and the device's `cold_starts.rs`, and `a_cluster_outgrows_its_cap_only_on_a_promise_however_long_it_waits`. [The model](../../crates/cluster/tests/cluster/list_model.rs) finds a fork if caps expire.
[`cs3_images_whose_clocks_went_back.py`](../../audit/bugs/restores/cs3_images_whose_clocks_went_back.py) puts back founders that were outgrown or replaced, and reuses codes.
