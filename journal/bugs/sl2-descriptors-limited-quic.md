# Descriptors limited connections that take none

Bug: SL2

Found by: the peak at `f1688e7b`. The quick relays were full at 18,500 connections, all over QUIC, and so could take nobody from the slow ones.

**Cause.** A relay lowered `limits.connections` to what its descriptors allow.

**Fix.** Connections and sockets are counted apart. Only a session with a socket is evicted for want of one. The room that a relay advertises is the lesser of the two, as it cannot know how a referred device will dial.

**Tests.** `connections_over_quic_take_none_of_a_relays_descriptors` and `only_a_session_with_a_socket_gives_way_for_a_socket`.
