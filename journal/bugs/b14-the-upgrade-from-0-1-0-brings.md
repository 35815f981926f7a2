# The upgrade from 0.1.0 brings back a disappearing message that `search` had shown

Bug: B14

Found by: the independent test of upgrades at `414cbc76`.

Open: The upgrade from 0.1.0 takes a disappearing message that only `search` had shown for unshown, so it lasts until it is shown again, or for 30 more days.

**Cause.** That release's search wrote nothing. So its store is the same whether a message beyond the read mark was searched for or never seen, and no conversion can treat the two differently.

**Tried.** All that 0.1.0 had received kept the deadline that it had given, and left a gap. The script then held, but messages that nobody had seen were erased by the upgrade, and `a_released_federation_opens_whole_and_goes_on_talking` failed. That loss is the worse, so it was undone.

**Proof.** Take two runs of 0.1.0 that differ only in one `search`. The store, the key file and what the relays were sent are the same in both, so any later release treats the message alike in both.
If it erases the message by the old deadline, one user loses words that she never saw. If not, the other sees them again.

**Test.** [`b14_disappeared_message_returns.py`](../../audit/bugs/upgrade/b14_disappeared_message_returns.py), expected to fail.

[An independent review](../runs/changed-checks-and-new-proofs-were-reviewed.md) found that the proof holds.
