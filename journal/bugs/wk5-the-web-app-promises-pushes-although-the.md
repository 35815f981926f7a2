# The web app promises pushes although the relays have no push key

Bug: WK5

Found by: the independent test of the web app at `414cbc76`.

**How it showed.** The app said "Even when Hawser is closed" although the relays had no push key, or the browser had lost its subscription.

**Cause.** It trusted the saved status before anything else.

**Fix.** It remembers whether the last relay had a key, and looks for the subscription even when offline. Either obstacle comes before the status.

**Test.** "with no push key or no subscription, pushes are not promised", in `web/tests/push-claims.spec.ts`.
