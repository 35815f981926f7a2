# A device that dialled as it expired was told that it had been revoked

Bug: N43

Found by: a test that failed now and then; by whom is not recorded.

## How it showed

`a_connected_device_is_cut_off_when_its_term_ends` failed now and then: the expired device's new Hello was refused as revoked.

## The cause

When a device ends, the node tells each gateway in turn to cut it off, and a gateway called every such ending a revocation. A device that was cut off by one gateway could reach another before the news did. The news then overtook the node's answer to its Hello. We inferred this order from the code, as no other path gives that answer to an expired device.

## The fix

The news says how the device ended. A session that is still waiting for the answer to its Hello is given that reason. It is cut off as promptly as before.

## What it costs

Nothing.

## The test

`a_hello_that_its_devices_expiry_overtakes_is_refused_as_expired` forces the order, and fails without the fix. The test that first showed it is unchanged. That test also failed once on a machine at a load of over 150, where the relays lost touch with each other before its first Hello.
