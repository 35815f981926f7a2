# A power cut ends by itself, under a cap that expires

**The problem.** After a power cut every relay could be up and healthy, and nobody could send until [the operator gave her word](a-full-restart-waits-for-the-operator.md).
That word guarded against two things: an earlier list starting beside today's ([R3](../bugs/r3-restored-founders-formed-a-second-cluster.md), [GC2](../bugs/gc2-a-stale-relay-lets-a-restored-minority-start.md), [K4](../bugs/k4-admin-resume-from-an-old-copy-of.md)),
and a restore of every disk reopening invitations ([N161](../bugs/n161-a-forgotten-device-enrolled-again.md)).

## Earlier lists

The change that ends a list is on a majority of its disks. So the list starts again only if all of those go back, and they are a minority of today's nodes only if those are over twice as many. That number is its *cap*.

| Option | Verdict |
|---|---|
| A cap that the founder chooses, and a promise to raise it | Not built. A default that lets three relays start lets their images start for ever, so R3 and GC2 would rest on a promise at every growth. It does nothing for K4, where all three retired machines start. |
| Start unaided while the list is under a day old | That was `414cbc76`. Growing from three to five needs no wait there, which is GC2. |
| Derive the cap from how long each node has been listed | Not built. A node that has been *joining* for a day is old, yet no voter of the image's list, and three voters with one such node fork five. |
| **Both: a logged cap, which expires with its list** | Chosen at first. But clocks can go back with images, so [R3 returned](../bugs/cs3-images-whose-clocks-went-back.md). Growth past a cap now takes the promise of the first row, and expiry only backs that up. |

1. Shard 0's leader logs the cap in each version of the list. It logs none while the joining nodes, or `cluster.planned_nodes`, exceed it.
2. A cold start is unaided if every node finds that its list has a cap and is under a day old. One clock that is too late forbids it, and so does one from before the list, until it is put right.
3. No change completes beyond an earlier cap without the operator's promise, nor, as before, with most nodes under a day old.

So a founder does nothing, and three relays grow to nine with `admin add --skip-wait`, or with `planned_nodes` set from the start. Lists of the three releases have no cap, so the upgrade's `resume` is their last.
On loopback lists never expire, so that a laptop starts after a holiday. No wait can help there, and such a change needs `--skip-wait`.

## Invitations

Each cold start logs a *hold* in its membership, which is its first entry. Invitations that lack its nonce are refused as `HELD`, which erases nothing. At first that was Unavailable, so that devices kept trying, but no app then told its user why. `resume` cancels them first, if asked to, and ends the hold last.
That replaced a voiding in each node's memory, and with it [EE3](../bugs/ee3-a-voiding-dated-ahead-refuses-invitations.md).

## Wrong guesses

- **The cold start's own date would do for the hold.** It is limited to the time that the node trusts, which after an outage of over two hours is the backup's. The operator used to confirm the time first. So ending the hold dates the cold start.
- **The clocks would do instead.** They can go back with the disks, which was [CS3](../bugs/cs3-images-whose-clocks-went-back.md).
- **Gossip would bring an old disk up to date.** A renewal makes no version, so one old disk kept its expired date, and asked for the operator. A node now sends its list to any whose report says so.
- **A node's time shows whether its clock is behind.** A relay whose clock is behind its logs goes by an estimate from those, which is always fresh. It now says so.

## Cost and limits

Growing past the cap takes the promise, as from 3 nodes to 5, or from 9 to 11. So does adding back more than a node or two after `declare-dead`, unless `planned_nodes` kept the room.
An outage of over a day still needs the operator, as K4's images are exactly that. After a shorter one the time [catches up](../bugs/cs4-the-time-lags-after-a-long-power-cut.md) when a device connects.
Images whose clocks have all been put back to the day of the image start, but [take nothing from devices that know the date](../bugs/cs3-images-whose-clocks-went-back.md). A retired machine that is started within that day counts among the minority.

**Tests.** [A model](../../crates/cluster/tests/cluster/list_model.rs) tries every short history of up to seven nodes and three days, and fails without any one of six rules.
The scenarios are in `power_cuts.rs`, for the cluster and for real relays. The harness, the simulator and the audit run with the rule on.
