# A claimed key package outlived its secret

Bug: M11

**How it showed.** An adder slept for 150 days between its claim and its commit. The newcomer could not open the Welcome, and lost what
was sent until it had rejoined.

**Cause.** The adder held a last-resort package for its whole lifetime of 365 days. Its owner erases the secret 90 days after replacing it.

**Fix.** A package is used within an hour of its first Claim, or else another is claimed. The hour runs from the question and not from the
answer, which a device can sleep on.

**Cost.** An addition that waits for long uses up one more package each hour that the adder is connected. One person gets at most half of
a batch, and then the last resort. The hour is a new rule of the protocol.

**Test.** `a_welcome_opens_although_its_key_package_was_claimed_months_before`.
