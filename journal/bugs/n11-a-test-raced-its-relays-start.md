# A test invited its users before its relay was listening

Bug: N11

Found by: a test that failed on a busy machine; by whom is not recorded.

## How it showed

On a busy machine, `a_flood_of_silent_connections_takes_no_descriptor_that_the_relay_needs` failed in its set-up with "Connection refused". The relay's log shows that it had not finished starting.

## The cause

The test started the relay and at once ran `hawser invite`, which does not wait for a port that is closed.

## The fix

The test waits until the relay is ready, as the others do. Its flood and its assertions are unchanged.

## What it costs

Nothing.

## The test

The same test, as the fault was in it alone. Its relay now always starts two seconds late, so it fails every time if it does not wait.

This was checked independently. The change is one line, which waits for readiness before the flood and under the same limit on descriptors, so the test is as strict.

The late start was checked independently too. With the wait taken out, the test failed with "Connection refused". The flood and the limit on descriptors are unchanged.
