# A direct conversation that was only found comes to be listed

Bug: TK2

Found by: `hawser-sim soak --people --direct`, seeds 127892560599866 and 127892560599927, at `3a89e705`.

**How it showed.** A phone had found a conversation, and died before its first message was saved. Two starts later it listed that as open, beside the one that the pair had begun meanwhile.

**Cause.** An unstarted conversation is known by having a peer and no saved group. `Device::load` marked every group as a possible copy, which saved this one too. So the next start took it for a group that the device had heard of.

**Fix.** `load` passes over those. They have no keys to replace.

**Test.** `nor_does_a_start_from_a_store_that_may_be_a_copy`.
