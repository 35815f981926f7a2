# A test could not restart a node, as its port had been taken

Bug: N71

Found by: a test that failed now and then; by whom is not recorded.

## How it showed

`a_removed_nodes_certificate_introduces_no_list_under_another_id` failed once in a full run, with "Address already in use", when it started a node that had been stopped for some seconds.

## The cause

The nodes of these tests have a loopback address of their own, but had ephemeral ports. While a node is stopped, the kernel may give its port to any program that binds port 0 on every address.
That is an inference: the program was not identified.

## The fix

They use ports below the ephemeral range, as the tests of whole relays already did.

## What it costs

Nothing.

## The test

That test, unchanged. It showed the fault only by chance.

A child process of another test could also have held the port, which [N64](n64-a-restored-witness-was-believed.md) mends.
