# A queued `decline --from` was forgotten

Bug: YB3

Found by: the independent check of a record of requests at `598afa08`.

**How it showed.** Offline it exited with 4, and declined only the 8 requests that the device had joined, of 40.

**Cause.** The order lasted only as long as the program, and a request that has not been joined is not saved.

**Fix.** The order is saved with its time, and `status` counts it. With no signal and no saved request of that person, the command exits with 5.

**Test.** `declining_all_of_a_persons_requests_goes_on_after_the_program_has_ended`.
