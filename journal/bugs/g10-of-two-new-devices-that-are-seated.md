# Of two new devices that are seated together, the first takes its owner's groups for requests

Bug: G10

Found by: the independent test of membership at `414cbc76`.

**How it showed.** Ben enrolled a phone with his recovery code, and a tablet. Once both were seated, the phone took all his groups for requests, and left them if he had blocked whoever seated it.

**Cause.** The relay called a device a replacement only if every other device in the place had ended or been superseded, and the tablet had not.

**Fix.** A device that was seated with it, or after it, does not count. The phone also reads which places were [kept](../decisions/answers-belong-to-the-person.md).

**Test.** `a_new_phone_that_is_seated_with_another_device_keeps_its_owners_groups`.
