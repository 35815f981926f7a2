# Senders encrypted to a departing member

Bug: A8

Found by: the independent review of `48cb672` (devices).

**How it showed.** A sender that had read a departure still posted under the old epoch. The gate refused the messages, but the relay had seen ciphertext that
the removed device's keys open.

**Cause.** Messages were held for revoked members, and not for departing ones.

**Fix.** Nothing is encrypted while the log says that a member is to be removed. The sender offers to commit the departure with an Ask, where its Post used to.

A member that joined late can take an old Removal to be for a device's present seat, and so hold for a departure that the relay does not count. Ending the hold
at the next commit would be wrong when a departure takes several. So a device whose list outlasts a commit asks for a commit of its own, and the list is
dropped only by an ordinary commit that removes nobody, which the relay takes only if nobody is departing.

**Cost.** Such a device may replace its key once without need.

**Tests.** `nothing_is_encrypted_for_a_device_whose_departure_the_sender_has_read`.
The late joiner's case is `a_late_joiner_that_takes_an_old_removal_for_a_departure_still_sends`.
