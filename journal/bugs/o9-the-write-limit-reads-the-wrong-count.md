# The write limit reads the wrong count of dropped packets

Bug: O9

Found by: the independent test of what lies outside the product at `414cbc76`.

Open: The write limit does not see the packets that a queueing discipline drops.

**How it showed.** The write limit, while an interface that no relay uses drops packets.

**Cause.** The drops of every interface were summed, whatever it carried.

**Fix.** An interface's drops count only over a period in which it sent over a tenth of all packets. Counting its drops towards that share came first, and let a dead tunnel through in every lull. A queueing discipline's drops are still not read, as many drop early on purpose. Those show as retransmissions, which the limit also goes by.

**Test.** `drops_on_the_way_out_count_only_on_interfaces_that_carry_much` in [`kernel.rs`](../../crates/relay/src/runtime/kernel.rs).
