# L25: connections outlasted their certificates, and handshakes were unbounded

**Found by.** A model, from the documented limits.

**Symptom.** An API connection was served after its certificate had expired, and none of 4,196 idle sockets was closed early.

**Cause.** `check_session` verified a peer again only after a change of the files, and ignored the time. `HandshakePool` had only a timeout.

**Fix.** The check that runs each second also compares the peer's expiry with the clock. A listener keeps 4,096 unfinished
handshakes, twice the 2,000 switches that may reconnect at once, and closes the oldest for a new one. etcd's own ports are unchanged.

**Cost.** A switch whose certificate expires loses its controllers at once. A connection from before a controller's renewal is
opened again when the former certificate expires. Over 4,096 new sockets within one handshake's duration can still evict a real client.

**Tests.** tests/security/test_connection_limits.py.
