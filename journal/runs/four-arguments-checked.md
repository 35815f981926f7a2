# Do the arguments that no whole fix exists hold?

An independent check at `9c3e7339` read four bugs' entries, their tests and the decisions that they cite. *The review* is an earlier one of the project's records, at `414cbc76`.
**The fixes below are reasoned, and none was built or model-checked.** Only R21's case was run.

| Bug | Verdict | The best thing that it overlooks |
|---|---|---|
| M17 | **Does not hold** | Seat nobody beyond the quota until they accept. That is a whole fix |
| R21 | **Holds only for an odd list after an unclean stop.** It fails for Harborline's own 40 | On an even list, the 20 intact nodes meet every majority. A clean stop can leave its marker with a peer |
| N44 | **Holds only if a bare majority must always go on,** which the brief does not ask | Quorums that meet in more than one node |
| N135 | **A trade-off, and no proof.** Its last step is wrong | A key for the Want that only a copy entitled to the gap can derive |

## M17: does not hold

It shows that nobody can store unbounded data for ever. That is true, but it assumes that a stranger's addition makes the device a member, and that the relays
must acknowledge whatever is then sent. The brief asks for neither. It owes a message only to "every device that was a member at its epoch", and says that messages
"may be delayed, never lost". A device that connects daily and loses one breaks it directly.

- **Whole fix: consent before the seat.** A stranger's addition gets only a place on the roll, as a person with no device already does, and the device is seated when it asks.
  Nothing is then owed. `strangers-get-a-quota.md` rejects this for convenience alone (no preview, no notification).
- To keep the preview, the device can ask for its seat by itself while its quota has room, and give up the seat but keep the place when the quota is spent.
  It must first fetch what was acknowledged until then, so the relay has to bound that: by refusing, or by ending the seat at the device's stated allowance.
- The review's other fix, a daily refill, is only a narrowing. So is this cheap one: count bytes, not groups. The expected failure loses a 12-byte message in a ninth group, which no bound on storage explains.
- "Pausing loses nothing" in `strangers-get-a-quota.md` is untrue.

## R21: holds in one case only

The brief promises no availability, and speaks only of crashes. So R21 breaks none of its promises, and the review is right that the proof assumes more than the brief does.
But the customer does require that a node with an old or empty disk catches up before it votes, so simply trusting the disk is no acceptable fix.

The story has a slip. With C dead and B rolled back, two of three are damaged, which `reliability.md` excludes. With C *cut off* it is sound. It then proves the case of
an odd list and an unclean stop, with no witness outside the disk. It does not cover these:

1. **An even list, such as 40.** A majority is 21. With 19 down and one more rebooted, 20 nodes have kept their ids, and 20 + 21 > 40. So they meet every majority, and the best of their logs
   has every committed entry, whatever is on the rebooted disk. They can pledge as in a cold start, with the rebooted node's new id as the 21st. The other 19 and its old id make only 20.
   The very example in `reliability.md` ("With 19 of 40 down, one more reboot stops the cluster") thus has a safe fix.
   A script showed six relays stopping in that state, while status says that the two that are down "may hold the best log". They can hold no committed entry that the three intact ones lack.
2. **A power cut to an even list.** 39 of 40 meet any majority in 20 nodes, and at most 19 are damaged. So "one relay that stays down" need not stop Harborline.
   In general a cold start needs `n - majority + 1 + min(restarted, minority)` nodes. That is all of them only if n is odd and at least a minority have restarted.
3. **A clean stop, on any list.** "Anything that B writes goes back with the disk" forgets the peers' memory. As it stops, B can leave its last stamp and its ids with one running peer,
   which gives them back once, to a log that ends at that stamp. That covers `systemctl stop`, containers and orderly reboots, which are most of the bug. It needs no hardware.
4. A counter that cannot go back (a TPM's), as the review says. It is too slow for each write, but serves a clean stop of every relay, as in an upgrade.

## N44: sound, but for a premise that the brief lacks

A node that is resumed cannot be told from one that was paused. That step is right. The next is "after a pause the two must go on, since only a minority is down".
The brief says the opposite where the two conflict: the relay "refuses or delays commits rather than accept two for one epoch". What is proved is
that safety and going on with a bare majority cannot both be had. The review's "the argument is sound" misses this too.

- **Quorums that meet in r + 1 nodes** outlast r resumed ones, with no word from a hypervisor. Raising only the quorum for elections leaves commits as fast as now. The price is r spare nodes in an election.
  Two majorities of 40 already meet in two nodes, so Harborline outlasts one resumed follower already, while its list is even. The known issue does not say so. On three nodes, elections would need all three.
  Covering *any* minority would need nearly unanimous elections, which the brief allows and nobody would want. So in practice this is a setting, and a large narrowing.
- **A resumed leader needs more,** and the entry does not discuss it. It needs no vote: it can write a different entry at an index and term that it has already used, if it is back before an election.
  The halt in `replica/mod.rs:229` fires only on receiving a heartbeat. Entries that are chained by hash, or a halt on any answer beyond the leader's own log, would narrow that. This was read, not run.
- **A leap need not cost the ids,** which is the only use of it that the entry considers. A node that sees one could count for half, so that an election needs one more voter, until a leader has reached it.
  And a stopped process's monotonic clock runs on, while a resumed machine's falls behind its peers'. So ordinary pauses need cost nothing.
- Peers that remember each process's last stamp are, as the review says, a narrowing that was not built.

## N135: a trade-off, with a wrong step

By the brief nothing is lost: the device did receive those messages, once, before it was put back, and the later ones are only delayed. What is broken is the project's own word on restores.
Nor does the brief promise the forward secrecy that the entry weighs against it, though RFC 9420 and SECURITY.md do. It is right that members should not answer a *new* Want for epochs that the device has shown that it entered.

It is wrong that a Want's key made from something in the backup would serve "the thief of any earlier copy". Derive that key from the link of the last epoch before the gap and the private key of the leaf.
Only a copy that can follow the log to that epoch has them, and without the poison it would have read the same epochs from the relays' ciphertexts, revoked or not. The entry says so itself of the copy.
The original wipes both when the gap is filled, so its thief gains nothing, and members keep no mask for longer.

- The Answer travels as a message of the epoch after the rejoin, which the copy cannot open. So its sealed shares must also be readable outside that, as a removal's masks already are in the commit's authenticated data. That changes the protocol.
- It must give only the epochs before the device's next change of keys. What follows is the ordinary gap of a restore.
- With that, the first case has a whole fix at no cost against the case with no poison. The second case (the missing key package) gets the gap before the reseat in the same way, and the rest is B7.
- The review is right that the day's wait can end as soon as the senders have answered that they have nothing. It is wrong that "the argument on keys is sound".
