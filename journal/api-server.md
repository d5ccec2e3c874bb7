# An asynchronous API server

## Problem

The API ran on cpp-httplib, with one of 64 threads per connection from the accept onward. A client
without a certificate, or a tenant that sent half a request, could hold all of them, and the operator's
`zinnia drain` then waited. Keep-alive had to be off ([mutual-tls.md](mutual-tls.md)), so every
request of a script or the dashboard paid for a TLS handshake. Four more workarounds had accumulated:
the listen backlog, `SO_REUSEPORT`, the body limit and a POST without a length.

## Options

- More threads only raise the number of connections needed.
- A shorter timeout also cuts off operators on slow links.
- Boost.Beast, which the store's client already uses, reads requests on one event loop. A handler thread
  is taken only by a complete request of a verified client. This was built.

The listener for switches already had an accept loop and a handshake thread, which both now share as
`Acceptor`. The handshakes got four threads, because `zinnia` and the lab still open one connection per
request, and they had 64 before.

Compressed bodies are no longer accepted, and replies are no longer compressed.

## Result

`test_stalled_clients_do_not_block_others` holds 200 connections without a handshake and 16 of a tenant
in mid-request. With the old server it times out.
