# The first node of a region to recover was given all of the region's shards

Bug: N6

Found by: a run on 40 machines at the peak's rate; by whom is not recorded.

## How it showed

After a region's power cut on 40 machines at the peak's rate, with a development version, the first of its 13 nodes to be ready led all 14 of its shards and had to feed the other twelve. It never recovered, and one node never got its vote back.

## The cause

A leader handed its shard to any settled node of the shard's home region, whatever state the rest of that region was in.

## The fix

A shard goes to a node that is not its first choice only once half of that node's region is settled. A leader that must go still hands over at once.

This removes one cause. In a later run at that rate a leader elsewhere was overloaded by feeding the region, so [recovery at the peak](../../README.md#how-fast) has not been shown. [Another cause](n51-a-restarted-region-got-no-votes-under-load.md) has since been found in the simulator.

## What it costs

Some shards are led from another region for longer after an outage.

## The test

`the_first_node_of_a_region_to_recover_is_given_only_its_own_shards` fails without the fix. The run on 40 machines has not been repeated.
