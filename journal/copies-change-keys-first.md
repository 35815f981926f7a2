# A store that has been copied changes keys before it sends

## The problem

A restored phone reads the log before it encrypts, and a record in its own name that it does not remember
tells it to rejoin. That misses a message that the original encrypted and that never reached the log. The
copy would use the same key again.

## Options

*Only the last was built.*

| | Against it |
|---|---|
| Rely on MLS's reuse guard | The nonces differ, but the key is reused. |
| Skip a random number of generations on loading | A chance in a thousand remains, and every receiver pays. |
| Rotate on every load | The command line loads for every message. |
| A counter of starts, kept by the relay | A write to the log for each start, and the relay may lie. |
| **Note when the database file was created; if that changes, wait for a new epoch** | It does not see a file overwritten in place, or a disk rolled back. |

## The choice

The last. A false alarm, as after moving to a new disk, costs one rotation in each group that the device
then writes to, and loses nothing. The log's check remains for the rest. Other drivers call
`Device::mark_copied` on whatever their platform tells them.
