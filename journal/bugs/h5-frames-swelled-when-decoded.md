# A frame swelled sixty times when it was decoded

Bug: H5

Found by: the independent review of `48cb672` (the relay's edges).

## How it showed

A frame of 15 MiB held 240 Asks, each of 32,766 empty Removals. Decoding it took 928 MiB.

## The cause

A request could have 32,768 items however small they were, and nested lists were not counted. What waited for the node's thread was
weighed by its encoded size, and only after whole frames had been decoded. An Ask with removals was let in even then.

## The fix

Before a request is decoded, [`frame.rs`](../../crates/relay/src/gateway/frame.rs) adds up the memory that the items of its lists would take, at every
depth. More than 4 KiB and eight times the request's size ends the connection. No real item comes near that.

A request is then metered by its size in memory, and charged to its sender's account before it is queued, until the node has taken it
([`shares.rs`](../../crates/relay/src/queue_quota.rs)). A person may have 8 MiB waiting from each gateway thread, and removals are no exception.
A device with little waiting may always add a request of up to 1 MiB, so a thief's flood cannot keep out the owner's revocation. When the
node has 48 MiB waiting, it refuses those who have more than 1 MiB, where it used to refuse everybody.

## The cost

A person who has over 4,096 small requests waiting at once is told to send the rest a second later.

## Tests

`a_frame_of_many_requests_of_empty_items_does_not_swell` now demands that no such request is passed on, for each of the nine lists whose items are
large, where it measured a process's memory for one. `a_persons_devices_share_the_memory_in_which_requests_wait` covers the share.

The measured form, now an ignored benchmark in `hostile/floods.rs`, gave 16 MiB after the fix, against 928.

The replaced test was checked independently. It sends the original frame among others, and fails if requests are not weighed before they are decoded. Every list in a request is in the table.
