# A request on the administrative port could keep a failed relay from exiting

Bug: N37

Found by: a test that failed on a busy machine; by whom is not recorded.

## How it showed

`no_leap_of_a_minority_of_clocks_expires_anything` failed once on a saturated machine. A relay whose monotonic clock had gone back exited about 5 s after another that was struck with it, which is the time for which a failed relay waits for a thread that is stuck.

## The cause

The log does not say which thread that was, so this cause is from reading. A request for metrics waits for a visit to the node's thread. If that thread had ended with the visit still in its mailbox, the request waited for its timeout, and a timeout that was set before the clock went back is late by the whole leap.

## The fix

Stopping empties the node's mailbox, which releases each visitor, and a later visitor does not wait.

## What it costs

Nothing.

## The test

`stopping_releases_a_visitor_that_the_node_will_never_answer` fails without the fix. The test that first showed it is unchanged.
