# A message bears a tag, by which a restored phone knows that it went

## The problem

A backup holds a queued message. The original sends it. The restored copy finds a record in its own name, but cannot
decrypt its own messages, and knew them only by the hashes of ciphertexts that it had made itself. So it sent the
message again, and members saw it twice.

## Options

*Only the last was built.*

| | Against it |
|---|---|
| Go by place: the log took number 7, so the first in the queue has gone | After a restore and one more start, a new message holds that place, and is swallowed. |
| An id inside the encryption, for receivers to drop repeats | Every receiver must remember ids, and one that joined in between sees it though the others do not. |
| **Eight random bytes, drawn on queueing, beside the sequence number** | Eight bytes on every message. |

## The choice

The last. Only the sender reads the tag, and it needs no key, so it works through epochs that the copy cannot enter. The
relay learns nothing, as the sequence number already links a message's encryptions. It took a new protocol version.

If the copy's cursor has expired, it reads all that is still kept before it sends. If numbers were taken in what has expired,
a message that was in the backup and is over 15 days old ends as *unknown*, and the user is told. A newer one cannot be among
them, and is sent.
