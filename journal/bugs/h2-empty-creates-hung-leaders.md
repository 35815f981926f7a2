# One frame of empty Creates hung a leader

Bug: H2

Found by: the independent review of `48cb672` (the relay's edges; the sequencer).

## How it showed

A person who had made 4,096 groups of their own devices sent 19,000 empty Creates in one frame, through a node that did not lead
the shard. The leader's thread stood still for minutes, and a second frame did the same to its successor.

## The causes

For each Create, the leader replayed the person's device list and walked every membership of every device, to count the groups that
the person had made. And a request that another node had forwarded was handled as soon as it came, outside the bound on a round.

## The fix

Each shard keeps a count for each account. A group's first entry names its maker's account, and the sweep lowers the count once the
creator's first membership has been forgotten. A Create adds up one number from each shard.

Forwarded requests now join the same backlog as a gateway's, in which [people take turns](h6-searches-kept-out-messages.md), and a
person who has too many waiting there is refused. Requests that are held while a shard has no leader count for their size in memory, and not on the wire.

The link between the two nodes had a like fault: one person who sent faster than it could carry filled its queue, and everybody's requests were then refused.
A person now has 8 MiB of its 32 ([`links.rs`](../../crates/relay/src/node/links.rs)). Others still wait behind that much, which is about a second at 100 Mbit/s.

## The cost

The format of entries and snapshots changed, and each group keeps its maker's account. A group may count against its maker for one sweep, which is an hour,
longer than before. A leader that is late now refuses forwarded requests as its gateways refuse their own.

## Tests

`a_frame_of_empty_creates_does_not_hang_a_leader` now counts the memberships and list entries that 19,000 Creates visit, and demands none, where it asked
`/healthz` after a second. `forwarded_requests_and_waiting_lookups_are_answered_only_when_they_are_given_their_turn` covers the second cause, and
`a_group_stops_counting_against_its_maker_once_retention_has_passed_since_they_left` the count.
`one_person_cannot_fill_the_link_to_a_leader` covers the link.

The timed form, now an ignored benchmark in `hostile/floods.rs`, found the leader healthy after the fix.

The replaced test was checked independently. It is stricter about a Create's cost, but it and its sibling called the node by hand, so neither would have noticed a real relay that handled forwarded requests at once.
`a_forwarded_request_takes_its_turn_in_a_real_leaders_backlog` closes that gap, and fails if the relay does.
