# Whole requests from another address could lock the operator out

Bug: N20

Found by: a test of the administrative port's places; by whom is not recorded.

**How it showed.** In a test of the administrative port's places, one address held all 32 with whole requests, such as those for `/healthz`, which anyone may send and which wait for the node's thread.
An operator at another address was hung up on, and one who was already in the TLS handshake had to make way. It was not tried on a real relay.

**Cause.** [The earlier fix](h13-one-sender-held-every-place.md) counted, and displaced, only callers that had not finished their requests. The operator was then the only one.

**Fix.** Every caller counts against its address, and none makes way for an address that has more. If nobody makes way, an address with fewer than four callers gets one of the spare places. It costs nothing.

**Test.** `whole_requests_from_another_address_do_not_lock_the_operator_out`.
