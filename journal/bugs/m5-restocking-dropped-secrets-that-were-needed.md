# Restocking dropped secrets that a Welcome still needed

Bug: M5

Found by: the independent review of `48cb672` (devices).

**How it showed.** A device had a paused request, whose Welcome it had not opened. A stranger added it to another group 70 times. When the
user accepted the request, the Welcome would not open, and everything that had been sent there was lost.

**Cause.** Each addition by the last resort made the device stock 16 more key packages. Beyond 1,000 secrets it dropped the oldest, though
it cannot know which of them a Welcome is waiting for.

**Fix.** No secret is dropped to make room. At the limit the device makes no more one-time packages, and still renews its last resort.

**Cost.** A device at the limit is added by its last resort, with the weaker forward secrecy that this has, until secrets expire. That takes
at most 90 days. Five people could already force the last resort by claiming every package.

**Test.** `a_stranger_cannot_make_a_device_drop_the_secret_of_a_welcome_that_waits`.
