# Recovery turns a stranger's requests into ordinary groups

Bug: WP3

Found by: the independent test of the web app at `414cbc76`.

**How it showed.** A stranger's twelve unanswered requests were ordinary groups on her new phone, even after she had blocked him there.

**Cause.** A replacement took over every place as if a contact had added it, as nothing said which had been requests.

**Fix.** A device records each request that it shows, and whose it is, in [the list](../decisions/answers-belong-to-the-person.md). Up to 256 are recorded.

**Test.** `requests_stay_requests_on_a_new_phone`.
