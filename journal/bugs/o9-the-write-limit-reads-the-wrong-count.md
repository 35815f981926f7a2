# The write limit reads the wrong count of dropped packets

Bug: O9

Found by: the independent test of what lies outside the product at `414cbc76`.

**How it showed.** The write limit, while an interface that no relay uses drops packets.

**Cause.** The drops of every interface were summed, whatever it carried.

**Fix.** An interface's drops count only over a period in which it sent over a tenth of all packets. Counting its drops towards that share came first, and let a dead tunnel through in every lull.

The drops of each such interface's queueing discipline are [read by netlink](../../crates/relay/src/runtime/qdiscs.rs), and count too. Those of `netem` do not, as they say nothing of the load. That costs a few system calls at each review of a busy relay.

**Test.** `drops_on_the_way_out_count_only_on_interfaces_that_carry_much` and `so_do_the_drops_of_their_queueing_disciplines` in [`kernel.rs`](../../crates/relay/src/runtime/kernel.rs).
