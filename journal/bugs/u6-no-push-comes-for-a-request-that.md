# No push comes for a request that was accepted on another device

Bug: U6

Found by: the independent test of the public interfaces at `414cbc76`.

**How it showed.** Ana saw a request in the web app, closed it, and accepted on the command line. The app got no push from that group until she opened it.

**Cause.** It had reported the request as `NOTHING`, and only it could change that.

**Fix.** A request has levels of its own, which hold only until [the list](../decisions/answers-belong-to-the-person.md) keeps the place.

**Test.** `a_request_wakes_a_device_once_another_has_accepted_it_unless_it_is_muted`.
