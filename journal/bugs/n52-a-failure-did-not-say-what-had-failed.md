# A failure did not say what had failed

Bug: N52

Found by: not recorded.

**How it showed.** The web app said "Not done: this device was out of the group by then". A user who had queued a removal and a new topic could not tell which of them that was.

**Cause.** An entry that ends an errand names it only by its number, and by then the device has forgotten what was asked.

**Fix.** Both apps note the purpose of each request that is not a message, in the transaction that saves the request. The notice of a failure, or of an unknown outcome, now ends with it: "You had asked to remove eve".
The command line at first did not, and its timeline had the same fault. It keeps these notes sealed, as they name people.

**Cost.** A few bytes for each request that is under way.

**Tests.** `each_queued_request_that_fails_is_named_in_the_timeline`, and "each request that fails is named, although the app was reloaded", in `web/tests/answers.spec.ts`.
