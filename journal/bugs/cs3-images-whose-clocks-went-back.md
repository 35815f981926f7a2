# Images whose clocks went back start by themselves

Bug: CS3

Found by: [the independent test of cold starts](../runs/trying-to-break-cold-starts.md).

Open: If relays are restored from images and their clocks all go back with them, they start by themselves: codes that were used since the backup enrol again, and relays that were replaced, or that the operator promised not to start, can fork groups; `cluster.planned_nodes = 1000` makes every cold start wait for the operator.

**How it shows,** on real relays with default settings. Three were imaged, and grew to seven after the day's wait. The three were put back with their clocks and configurations, out of the others' reach. An epoch got a second commit 2.4 s later.
After a restore of all three with their clocks, an invitation and a link whose devices had been revoked enrolled again. With true clocks, both cases hold.
Machines with no battery-backed clock boot like that until they reach a time server, as they take the time from their disks.

**Cause.** [A power cut ends by itself](../decisions/a-power-cut-ends-by-itself.md) if the list is under a day old, and holds the invitations from before the start. Both go by the relays' clocks.
This is a case of [R3](r3-restored-founders-formed-a-second-cluster.md) that the wait for the operator had closed, and one of [N161](n161-a-forgotten-device-enrolled-again.md).
Its test, `restored_founders_wait_for_an_operator_even_if_their_list_has_not_expired`, ran on default settings, and now runs with no cap.

**Fixed in part.** A cluster no longer outgrows a cap by waiting a day, but only on the operator's promise. So the founders of a cluster that grew without `--skip-wait` cannot fork it, whatever their clocks say. That deleted the caps' dates.
`a_cluster_outgrows_its_cap_only_on_a_promise_however_long_it_waits` tests it. The scenes of R3 and GC2 that used to grow by waiting now wait, see that it is not enough, and give the promise. The model still has the weaker rule.
A fork by replaced relays whose clocks went back follows from [K4](k4-admin-resume-from-an-old-copy-of.md), and was not run.

**What is left.** R3's argument applies: the images have the same disks, clocks and messages as relays that lost power just after their backup. So only word from outside can end it. None of these was built.

| Option | Cost |
|---|---|
| No cap by default | Every power cut waits for the operator again |
| Start unaided only once the kernel says that its clock is synchronised | The start waits for a time server, and for the operator on machines that never say so |
| Hold every link and unregistered invitation, whatever its date | New links wait for the operator after every power cut, and the fork stays |

**Test.** [`cs3_images_whose_clocks_went_back.py`](../../audit/bugs/restores/cs3_images_whose_clocks_went_back.py), expected to fail.
