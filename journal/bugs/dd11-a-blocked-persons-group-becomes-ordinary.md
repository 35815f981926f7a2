# A blocked person's group becomes an ordinary one

Bug: DD11

Found by: the independent test of the fixes at `e6414bd8`.

Open: If you block somebody on each of two devices, and he then adds you a second time, one of them can show his group and its messages.

**How it showed.** Her laptop blocked Sam before it had heard of her phone's block. He added her again, and the phone connected first. The laptop listed his group as an ordinary one.

**Cause.** Not traced. It came with FC3's fix. The seat may pass for a replacement's once the phone has left, as the laptop's own block is not one that was made elsewhere.

**Not reached.** No fix has been tried.

**Test.** [`dd11_a_blocked_persons_group_becomes_ordinary.py`](../../audit/bugs/carrying/dd11_a_blocked_persons_group_becomes_ordinary.py), expected to fail.
