# QR1: a dial hung at a relay that was starting

**Fixed.** It lost nothing, but kept an idle device from every relay for about 24 s.

## How we knew

`planted::a_loss_is_caught` failed twice, in many runs. The second report named the device: it had dialled a relay by QUIC in the instant that this started, and then did nothing for 20 s.

## The cause

Each of a relay's gateways has a listener on the same UDP port, and the kernel divides the devices among them afresh whenever one is added. Each listener sealed its Retry tokens with a random key of its own.
So a device could get its Retry from one, and answer it to another. That one could not open the token, and sent a second Retry, which QUIC ignores. The device had heard an answer, so it took the silence for a queue and did not race another dial.
The same happened to any device that was between those two packets when its relay restarted.

This was read from the code and the times. The test shows the hang, but we have no packets from the run that failed.

## The fix

The key is derived from the relay's secret, as that of its resets already was. The test is `a_dial_that_one_listener_has_answered_is_finished_by_another`.
