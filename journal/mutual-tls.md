# Mutual TLS, roles and key rotation

The control plane was plain TCP, so anyone who reached a controller could change the fabric or read the
slice keys from etcd. The options below were weighed by reading, not by measurement, unless a number is
given.

**Two authorities.** With one CA, every verifier must also check the role. Our code can, but etcd, curl
and Prometheus cannot. etcd has `--client-cert-allowed-hostname`, but its JSON gateway dials its own
listener without verifying a chain, which we expected that check to reject; we did not try it. A CA that
signs only controllers needs no such check anywhere.

**Addresses.** Our clients do not compare addresses, so proxies need nothing. etcd compares the dialed
address with the certificate and has no switch for it, so a controller checks at start that its
certificate lists its `--cluster` host. The alternative was a silent failure to form a quorum.

**Handshakes.** They run on one extra thread per controller, so that a fleet's reconnection does not
queue in front of failover decisions. An Asio `ssl::stream` cannot change its executor, and binding only
the handlers to another thread would race with the loop's shutdown. OpenSSL therefore accepts on the bare
descriptor, and the stream is built around the finished session.

**Renewal keeps the key**, so it replaces one file atomically and no reader can see a mismatched pair.
OpenSSL's certificate callback checks the file's time at each handshake. That serves Asio and httplib
alike and needs no signal.

**Incarnations are bound to names.** Checking the name in the Hello is not enough: keys are sent by
incarnation, and placements tell each switch its peers' incarnations. A lookup in the store would miss
the time before the first snapshot. The last 4 bytes are now a hash of the other 12 and the name, which
needs no state.

**One request per API connection.** httplib 0.11 ignores a handler's `Connection: close` and parses an
unread body as the next request. A form on another site could have hidden a request without an `Origin`
header in a multipart body. Our client already used one connection per request.
[The server has since been replaced](api-server.md).

**A tenant's changes are an allowlist**, compared with the stored slice inside the transaction. A list of
forbidden changes would have let every future field through.

**Rotation is derived from `SliceKeys` alone**, so any replica can continue it. Each step requires the
slice's placements unchanged, or a replica added concurrently could lack the new key. A backup that
predates a rotation would leave running switches and new replicas with no key in common, so the restored
keys get a higher version when a switch reports a newer one.

**Measured once, on a machine with a load average above 100.** 2,000 clients connected to one controller
at once, while another client read the settings, which passes through the event loop. Its requests took
25 ms at the median and 68 ms at worst before the burst, and 21 and 81 ms during it. The burst lasted 17 s,
the Python clients' own work included. The controller's peak memory rose by 112 MiB, 57 KiB per
connection. We did not measure handshakes on the event loop for comparison.
