# After a power cut, recovery codes wait for the operator

Bug: YF4

Found by: the review of what the guides admit, at `598afa08`.

Open: After a power cut to every relay, recovery codes and invitations wait for `hawser admin resume`, and unused links are void.

**How it shows.** Three real relays were killed, and resumed by themselves. `enrol` with a recovery code then exited with 3, so its owner could not shut out her lost phone by herself (D190).

**Proof.** Take every disk at a time t, when the code is open.

1. In one run the power fails at t, and returns an hour later. Its owner presents the code.
2. In the other the code is stolen and cancelled after t, and an hour later every disk is put back to t. The thief presents it.

The relays have the same disks and clocks in both, and are sent the same bytes. So whatever they grant the owner, they grant the thief, and that was [N161](n161-a-forgotten-device-enrolled-again.md).
To let the code only revoke her phones would let him do that. Devices cannot vouch for the disks, as none need have seen the cancellation. Only the operator knows which run it was.
An invitation is the same. So it takes state that is not put back with the disks, and the relays have none that outlasts a power cut.

**Links.** Take every disk at t, when a link has been made and not used.

1. In one run the power fails, and its owner's tablet then presents it. Her phone is offline.
2. In the other a thief enrols with it after t, the operator revokes him, and every disk is put back to t. He presents it, with the same key. Her phone has been offline since t.

Again the relays get the same bytes, and here her phone has the same state too, so it cannot vouch for the link. So no link can work at once. That it must be void, and cannot wait for the operator as a code does, is not proved, and no change was tried. It is a choice: after a restore she may keep the invitations and cancel those that she doubts, but no list has an unused link for her to cancel. Its owner's phone makes another with one command.

**What the proof assumes.** That a cancelled code must stay dead when all the disks go back. That is more than a minority, but the guides promise it, and the wait ends with one command.

**Test.** `audit/bugs/restores/yf4_a_power_cut_stops_recovery_codes.py` plays both runs for a code. For a link it plays the first, and a second in which the link is cancelled instead of used. The first of each is expected to fail.
