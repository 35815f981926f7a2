# A restored device blamed the relay for a message that its original gave up

Bug: N58

Found by: a run of the simulator with harsher faults; by whom is not recorded.

## How it showed

In one of 10,000 simulations with `HAWSER_HARSH=churn,people,strict,days,backups`, a phone gave up messages that had waited for a failed removal, and was then put back from a backup that
still held them. It rightly said that they had not been sent, but that the relay had refused them.

## The cause

The log holds a blank in the place of a message that is given up. Only the copy that sent the blank knows why, and any other copy assumed a refusal.

## The fix

It says that another copy of the device gave the message up.

## What it costs

Nothing.

## The test

`a_restored_device_does_not_blame_the_relay_for_a_message_that_its_original_gave_up`.

The simulator accepts the new reason only from a restored phone, and only where its original had a reason that the simulator accepts.

That change was checked independently. It allows only this reason, and each of its three grounds is one for which the simulator accepts a refusal from the original. Like those, it does not ask that the ground
applied at that very moment.
