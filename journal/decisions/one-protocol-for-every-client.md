# Every client speaks protobuf over WebSocket over TLS

*A matter of reach, not of measurement.*

## The problem

Harborline's members are on phones, behind port firewalls, and mostly in a browser. Bots and the command line need the
same service. Every further transport is another gateway to secure, limit and test.

## Options

| | In a browser | Through a firewall that allows only HTTPS | Cost |
|---|---|---|---|
| Raw TLS, or gRPC streams | no | often | a second path for browsers |
| QUIC or WebTransport | not all | often not | a fallback anyway |
| **WebSocket over TLS** | yes | yes | a few bytes a frame, and one more round trip to connect |

## The choice

WebSocket, with a protobuf schema so that anyone can write a client. Frames joined end to end are a frame, so a record is
encoded once for all its readers.

Two things follow. A browser cannot push back on a socket, so flow control is by credit, in the protocol. And it cannot
see the TLS session, so a device signs the node's name with the challenge, rather than a channel binding.

One connection also means that a large tree delays that device's other groups while it downloads. Streams would avoid that.
