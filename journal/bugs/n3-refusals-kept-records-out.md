# Refusals of repeated messages kept a halted group's records from a device

Bug: N3

Found by: a run of the simulator; by whom is not recorded.

## How it showed

In a simulated run, a group's last member had left with 91 messages queued, on a link with about 1 KB of credit a round trip. For 36 s it read none of the records that would have told it that the group was over.

## The cause

It repeated every queued message each half second, and their refusals used up the credit that the records needed.

## The fix

After four tries in a halted group, a device repeats only its first message. A halt for an ordinary removal ends sooner than that.

## What it costs

After a long halt, a device's flight grows back by one message for each that is acknowledged.

## The test

`only_one_message_is_repeated_in_a_group_that_stays_halted` counted 1,080 posts in five seconds without the fix.
