# Messages gather for a device that nobody is watching

**Problem.** [Packets bind a relay](../runs/what-the-machines-carry.md), and each live delivery takes one unless the write limit holds it. That limit holds everybody alike, though most connected devices are a hidden page or a phone in a pocket.

**Choice.** A Credit says that nobody is watching, which an app already tells its device by `set_awake(false)`. Others' messages then wait for 900 ms from the first, or until they fill 12 KiB.
They are queued as any others are, and only the session's turn is put off. So the order is the same, and a commit, the device's own message, a Pong or any notice takes them along at once. A removal is no later.

| Option | Why not |
|---|---|
| Use the push report's `awake` | It goes to the device's leader and not its gateway, and only from devices with push. |
| End the waits at the gateway's tick | An eighth of all such sessions would be written to in one burst, ahead of those that are watched. |
| Leave the records in history until then | Each device would cost a read a second. |

**Measured.** In the simulator, 60 phones that each get four messages a second took 2,400 writes in 10 s while watched, and 630 while not. By arithmetic, a device at the peak, which gets five at random, takes one write for 5.5.
A device that gets less than a message a second gains little, and is 900 ms later. No figure for the peak counts on this: `population.unwatched` is 0 in every workload.

**It costs** the relay's knowing when a page is hidden, which it knew only of devices with push.
