# SEC-14: slow name lookups prevent reconnection

## Found by

A model tester of the dependencies, at 7ed4113.

## Symptom

While each lookup took 5 s, switches did not reconnect to restarted controllers, and with names in
`--cluster`, a restarted controller did not rejoin.

## Cause

Lookups queued on Asio's one resolver thread, and each result came after its connection's timeout. etcd also
resolves its peers' names itself, within a dial timeout of under 5 s.

## Fix

Zinnia's own connections use a name's last address at once, and refresh it on a thread per name
(src/transport/resolver.cc). Switches and supervisors now reconnect.

With names in `--cluster`, etcd reaches its peers through a SOCKS5 proxy in its controller, which uses that resolver
(src/store/peer_proxy.cc). TLS stays between the two etcd processes. Numeric peer URLs would fail the verification of
certificates that list only the name.

## Cost

After a name's address changes, one attempt goes to the former address. Raft traffic to a named peer takes one more loopback
connection. A starting etcd still looks up the members' names itself, so with lookups of 5 s a controller voted 62 s after
its restart.

## Test

tests/transport/slow_lookup_test.cc and tests/store/test_slow_name_server.py.
