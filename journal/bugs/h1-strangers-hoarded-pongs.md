# Strangers filled a relay's memory with Pongs

Bug: H1

Found by: the independent review of `48cb672` (the relay's edges).

## How it showed

A connection with no credential sent one frame of 19,000 Pings, and read nothing. The relay held 2 MiB of Pongs for it until the
handshake timed out. Four hundred such connections took 848 MiB.

## The cause

Pings were answered before any Hello. Each outbox was bounded, but nothing bounded all outboxes together, and the bound counted
bytes on the wire, of which a Pong has four. A greeted person could do the same with 512 connections to each gateway thread, or
could leave a different tree unread on each.

## The fix

A connection that has not been greeted gets no Pong while it has anything unread. For the rest,
[`holdings.rs`](../../crates/relay/src/gateway/session_memory.rs) keeps the memory that each person's sessions hold: notices, trees and Welcomes,
subscriptions, and Hellos that wait. At 48 MiB that person's large answers are refused, and at 64 MiB they lose a session.
If everybody's unread notices and Hellos come to 256 MiB, the person who holds most loses a session. Hellos that have not been accepted are counted
apart, since a revoked phone can still send them in its account's name.

Records are not counted. Their readers share them, and each session takes at most 1 MiB and one record more. A person who posts different ones for each
of 512 sessions can therefore make a gateway thread hold about 512 MiB, at the price of as much of their daily quota.

## The cost

A person whose devices fetch more than 48 MiB of trees through one gateway thread at once has some told to retry a second later.

## Tests

`strangers_cannot_fill_a_relays_memory_with_pongs` now counts the Pongs that wait in a gateway, where it measured a process's memory. The siblings are
`a_persons_connections_share_one_budget_for_what_they_leave_unread`, `a_persons_connections_cannot_each_pin_a_tree` and
`many_people_together_leave_no_more_unread_than_a_gateways_budget`.

The measured form, now an ignored benchmark in `hostile/floods.rs`, gave 66 MiB after the fix, against 848. Unfinished frames may take 64.

The replaced test was checked independently. With the rule on strangers' Pongs taken out it fails, finding 19,000. It demands one Pong where the old one allowed 128 MiB, so it is the stricter.

The unread records that one person can pin break no promise: that share is large but bounded, and SECURITY.md gives the limit for each reader. Nothing bounded the sum for many such people until [N48](n48-unread-records-had-no-budget.md) gave records a budget.
