# One Stock stalled a device for good

Bug: XG6

Found by: the independent test of the guards at `598afa08`.

**How it showed.** An edge sent one empty Stock in Ana's name, with the batch number 2^64 - 1. Her `status` then failed and her `read` waited for its timeout, even 25 days later.

**Cause.** Relays took any number, and no lower one afterwards. Devices ignored a Shelf whose number was far beyond their clock, so her own Stock was never answered.

**Fix.** Both go by one limit, `last_batch`, which rises with the time. A leader refuses a Stock beyond it. Once the upgrade is finished, the next Stock replaces a number that is beyond it already, so a stalled device recovers, of either release.
A device whose clock is ahead could be shown a number that relays would now refuse, so it goes on only from those that are within the limit by the log's time.
One whose clock is behind can still be held up, for as long as it is behind by.

**The other numbers that a request sets,** as read:

| Number | Why it stalls nothing |
|---|---|
| A Post's sequence number, a Commit's epoch | Only the next is taken |
| A block's id | A device takes any that is free |
| An Answer's epoch | The highest covers all of a group's later places, but none ends a place, and only a signed one accepts it |
| A PushReport's time | The leader forgets it after ten minutes, and the device goes on from whatever it is told, with no overflow. At the very top its reports lose their order until it restarts |
| Push cursors, a Hold | The next request replaces them |
| A Hello's clock | It can only confirm a time that most nodes show |
| An Upload's offset, a DatedPost's time, a Claim's or Lookup's id | They end with their part or request |
| Node counts, links' dates, lists' lengths | They are signed |

**Tests.** `a_batch_that_no_device_would_believe_is_refused`, `such_a_batch_that_an_earlier_release_logged_is_forgotten_once_the_upgrade_is_finished`, and [the first case](../../audit/bugs/guards/xg6_one_stock_in_a_devices_name_stalls_it_for_good.py).
