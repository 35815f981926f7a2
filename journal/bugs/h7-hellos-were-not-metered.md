# One device's Hellos took 8 MiB each

Bug: H7

Found by: the independent review of `48cb672` (the relay's edges).

## How it showed

Two hundred Hellos of 64 KiB, each of which named one group 32,752 times, took 1.5 GB. More of them deposed a leader.

## The cause

A repeated group passed the limit on subscriptions, and each cursor was located and answered. A Hello was not metered. The commands that it
led to weighed 2 KiB whatever they held, and were carried out at once, outside the bound on a round.

## The fix

Empty cursors are [refused before they are decoded](h5-frames-swelled-when-decoded.md), and a group that is named twice is located once. Each cursor
counts as 1 KiB against an allowance that belongs to the device, so reconnecting does not renew it. A Hello that waits for the node counts among
[its account's holdings](h1-strangers-hoarded-pongs.md), and its certificate and link may be no larger than an enrolment. Locate and Offers are weighed by their
cursors, charged to the person, and [take turns](h6-searches-kept-out-messages.md).

## The cost

A device in 4,096 groups may connect to one gateway thread ten times at once, and then every two seconds. It is told `OVERLOADED` beyond that.

## Tests

`one_devices_hellos_do_not_swell` now counts the cursors that 200 Hellos have the node locate, for empty, repeated and distinct ones, where it measured a
process's memory for the first. `hellos_that_the_node_has_not_answered_share_a_budget_and_keep_out_no_other` covers a revoked phone's.

The measured form, now an ignored benchmark in `hostile/floods.rs`, gave under 1 MiB after the fix, against 1,519.

The replaced test was checked independently. It sends the original Hellos and two other kinds, and fails if cursors are neither weighed nor metered.
