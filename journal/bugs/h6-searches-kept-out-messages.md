# One device's searches kept out everybody's messages

Bug: H6

Found by: the independent review of `48cb672` (the relay's edges).

## How it showed

With 10,000 accounts in 42 shards, one frame of 19,000 searches by prefix held another device's message for 27 s.

## The cause

A search took 201 handles from every shard and sorted them, but was metered as the smallest request. The node's backlog was one
queue, and while its head was 300 ms old the gateways refused every device.

## The fix

A search merges the shards lazily, so it visits 243 handles and not 8,442, and it counts as 256 KiB against the device's allowance.

A table of costs would miss the next such request, so the backlog no longer depends on one.
[`fair_queue.rs`](../../crates/relay/src/round/fair_queue.rs) shares the thread among people by the time that their requests really take, and a person's time among
their devices. One person has at most 2 ms of a round, and one request more. The node is late only if somebody has waited 300 ms for a *first*
turn, so one person's backlog has nobody else refused. People with a removal or a cursor waiting have a lane of their own, which is shared in the same way.

Lookups by handle had a like fault. One device could take all 4,096 places in which they wait for the logs, and all were answered in one round.
A person now gets half of the places that are left, and the answers take turns.

## The cost

A device may search eight times a second, and 160 times at once. Queueing a request takes a few more look-ups in small maps. A removal no longer
overtakes the earlier requests of its own device: it takes them with it into the urgent lane.

## Tests

`one_devices_searches_keep_out_nobodys_message` now gives the queue the costs, and demands that a message is served in the round in which it came, where
it timed one. `a_search_is_charged_as_a_large_request`, `a_search_visits_one_handle_in_each_shard_and_one_for_each_result` and
`a_revocation_waits_neither_for_a_thiefs_flood_nor_for_a_crowd` cover the rest.

The timed form, now an ignored benchmark in `hostile/floods.rs`, gave 48 ms after the fix on a heavily loaded machine, against 27 s.

To look for siblings, `measure_that_no_kind_of_request_from_the_largest_account_holds_up_a_bystander` has 64 devices in 4,096 groups flood three real relays with 18 forms
of request, for three seconds each. It was run twice, in the test profile, on a machine with four times more work than cores. No leader changed, and the watched relay grew by at most 86 MiB.
The first run, before futile amendments were metered, failed: a bystander's message took 3.8 s under those, and once 1.2 s under Asks with removals, for which no cause was found.
In the second the slowest message took 207 ms.

The replaced test was checked independently. It fails if all share one queue, and `a_search_is_charged_as_a_large_request` fails without the charge. It tries the queue alone, which
the real relay is shown to use by [another test](h2-empty-creates-hung-leaders.md). The wait of 1.2 s was not seen again. It may have been [a gateway's thread](n16-many-connections-held-up-a-gateway.md), where people did not take turns.
