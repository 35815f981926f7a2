# A device tried dead relays before the one that had last accepted it

Bug: N4

Found by: not recorded.

## How it showed

A phone that woke after an outage waited on silent relays, although the relay that it had last used was running.

## The cause

That relay had failed during the outage, and accepting the device afterwards did not clear the failure.

## The fix

Acceptance clears a relay's failure.

## What it costs

Nothing.

## The test

`a_device_that_wakes_after_an_outage_first_dials_the_relay_that_last_took_it` fails without the fix.
