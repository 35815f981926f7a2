# A clerk's groups beyond 128

Bug: K17

Found by: the review of the project's own records at `414cbc76`.

**How it showed.** A roster put a foreman in 140 groups, of which 12 were requests and 4 lost their messages. And once four strangers had each added somebody to eight groups, she lost a fifth's first.

**Cause.** The inviter had only a contact's 128 groups, and a request that found no place waited for an answer however long that took.

**Fix.** The inviter is bound only by the 1,024 of all contacts. A request that has waited for a day is [joined within a wider bound](m17-a-paused-request-loses-messages.md).
Keeping eight of the 32 places for strangers' first groups was weighed, but only moves the loss to the others' groups.

**Cost.** A stranger whom the user neither answers nor blocks for a day can hold 64 places, and not 8. His bytes are limited as before.

**Test.** `a_strangers_first_request_is_read_after_a_day_though_others_have_used_the_quota`, `waiting_gets_a_stranger_only_so_many_places_and_keeps_out_no_other`, `an_inviters_groups_are_no_requests_however_many_a_contact_may_have`.
