# A claimed key package outlived its secret

Bug: M11

Found by: the independent review of `48cb672` (the simulators).

**How it showed.** An adder slept for 150 days between its claim and its commit. The newcomer could not open the Welcome, and lost what
was sent until it had rejoined.

**Cause.** The adder held a last-resort package for its whole lifetime of 365 days. Its owner erases the secret 90 days after replacing it.

**Fix.** A package is used within an hour of its first Claim, or else another is claimed. The hour runs from the question and not from the
answer, which a device can sleep on.

That was not enough. A repeated Turn was answered with the commit that had been built for it before, which still held the old package.
A commit or proposal is now built again if any of its packages has changed.

**Cost.** An addition that waits for long uses up one more package each hour that the adder is connected. One person gets at most half of
a batch, and then the last resort. The hour is a new rule of the protocol.

**Tests.** `a_welcome_opens_although_its_key_package_was_claimed_months_before` and
`a_commit_that_is_offered_again_months_later_has_the_package_that_was_claimed_again`.
