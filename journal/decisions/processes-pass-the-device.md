# Processes pass the device between them, and all read one timeline

## The problem

Two copies of a device would use the same keys twice. Yet people leave `chat` open and run `send` beside it.

## Options

Only the last was built; the others were weighed on paper.

| | Against it |
|---|---|
| A lock, and an error for the second process | Fails the commonest use. |
| The first process serves the others over a socket | A second protocol. If the server dies in mid-request, the caller cannot tell whether its message was queued. |
| Others write commands into the database | Members, lookups and the like need the loaded device, so it still needs one of the above. |
| **Whoever has a command takes the device; the holder lets go** | Each hand-over costs a load and a reconnection. |

## The choice

The timeline only grows, is written in the transaction that uses up the keys, and records how each of the
device's own requests ended. So nobody waits on a process: they wait on the database, and it does not matter
who runs the device meanwhile. The same property makes a killed reader resume without loss or repeats.

One file lock guards the device, and a second says that somebody wants it. The holder looks every 50 ms. While it
waits for a relay it keeps the device for a lease that fits the link. A fixed 2 s let two askers starve each other (J13).

A device's own message enters the timeline when the log has it, not when it is typed. That keeps entries
immutable, and gives all members one order. What is unsent is shown from the outbox.

## Measured

A whole `hawser send` against three local relays, unoptimised, on a heavily loaded machine, seven runs each:
102 to 152 ms alone, and 96 to 200 ms when it had to take the device from `chat`.

## What it costs

Loading is linear in the device's groups' sizes, so hand-overs will be slower in a group of 8,000; that is not
measured. An idle client wakes 20 times a second, which suits a desktop and not a phone. A suspended holder
blocks commands, which fail after 20 s and say why.
