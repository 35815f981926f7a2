# The web app promises pushes although the relays refuse its push service

Bug: WK4

Found by: the independent test of the web app at `414cbc76`.

Open: The web app promises pushes although the relays forbid its push service's internal address.

**How it showed.** The app said "Even when Hawser is closed" although `allow_hosts` left out its push service.

**Cause.** A relay applied its policy only as it pushed, and told nobody.

**Fix.** `Ready` lists the allowed hosts, and the app names a service that is not among them. The subscription is kept, so pushes come once the operator allows it. A service that is forbidden only for its internal address is still not reported.

**Test.** "a push service that the relays forbid is named", in `web/tests/push-claims.spec.ts`.
