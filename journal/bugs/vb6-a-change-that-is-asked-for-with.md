# A change that is asked for with no signal undoes a later one, if the signal returns within 15 s

Bug: VB6

Found by: the independent test of the clients at `9c3e7339`.

**How it showed.** An addition that was asked for with no signal does not undo a removal that came after it. The link drops every packet, as a phone's does in a hold. It returns while the first dial is still pending.

**Cause.** A request counted as made in reach of a relay if any dial that was under way came through, which can take 15 s. It then moved past all that had happened meanwhile.

**Fix.** The relay must have spoken within 3 s of the asking. Changes that are made within those seconds still count as simultaneous. Dating the request by the relay's clock would close that too, but needs each record's time wherever a position is compared, and was not built.

**Cost.** On a link whose handshake takes longer, a change is refused aloud if the unread log has an opposite one, even an earlier one. A repeat succeeds.

**Test.** `an_addition_undoes_no_removal_that_is_made_while_its_dial_is_unanswered`.
