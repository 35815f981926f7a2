# Devices gave up a good relay every 30 s for a full one

Bug: N109

Found by: not recorded.

## How it showed

With one region's relays full, about 160 of 90,000 devices were not connected after eight minutes, and the load generator's set-up never ended.

We played that with 4,000 devices, 70% of them in one region, on nine relays with `connections = 500`. The cluster never came to rest. Each relay abroad greeted about 1,200 times for its 420 devices
in two minutes, and delivery took 628 ms at p99 and 1.99 s at worst.

## The cause

A device that is abroad dials its own region every 30 s, and gives up the link that it has when a dial is answered with a Challenge. A full relay sent one, and then refused the Hello.
So every device abroad lost its connection twice a minute, and had to search again. We infer that the 160 were whichever devices were searching at that moment.

## The fix

A full gateway refuses a connection in place of the Challenge, as one that is out of touch does. The device then keeps its link. The same run now comes to rest at once, with
one greeting for each device, and delivery takes 275 ms at p99 and 287 ms at worst.

## What it costs

A connection that is opened while the gateway is full is refused, even if a place would have been free by its Hello.

## The test

`a_full_node_refuses_a_dial_instead_of_challenging_it`. In `subscriptions_and_connections_are_limited`, the connection that is one too many is now opened before the last place is taken, so that the refusal of its Hello is still tested.

**Independent check.** Nothing was found by reading. The changed test is as strict as before.
