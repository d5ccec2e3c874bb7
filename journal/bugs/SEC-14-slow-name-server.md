# SEC-14: slow name lookups prevent reconnection (partly open)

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

Still open: the joining etcd logs `dial tcp: lookup`, so the controller does not vote until the lookups are
fast again. Numeric peer URLs would fail the verification of certificates that list only the name. A proxy in
the supervisor for etcd's peer connections was not tried. Numeric addresses in `--cluster`, or entries in
/etc/hosts, need no name server.

## Cost

After a name's address changes, one attempt goes to the former address.

## Test

tests/transport/slow_lookup_test.cc fails without the fix. tests/store/test_slow_name_server.py is the
expected failure.
