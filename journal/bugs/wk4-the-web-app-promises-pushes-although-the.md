# The web app promises pushes although the relays refuse its push service

Bug: WK4

Found by: the independent test of the web app at `414cbc76`.

**How it showed.** The app said "Even when Hawser is closed" although `allow_hosts` left out its push service.

**Cause.** A relay applied its policy only as it pushed, and told nobody.

**Fix.** `Ready` lists the allowed hosts, and the app names a service that is not among them. The subscription is kept, so pushes come once the operator allows it.

Whether a service's addresses are internal depends on the leader's settings and resolver. So a report has the leader check its service, without contacting it, and `PushSaved` carries the verdict.

**Cost.** A DNS lookup a minute on each leader, for each service that is in use. The first device of a service hears the verdict only with its next report, up to 30 s later.

**Tests.** "a push service that the relays forbid is named", and the two for a service at an internal address, in `web/tests/push-claims.spec.ts`.
