# SEC-5: a revoked controller kept its access to the store

## Found by

A model tester of access control, at 7ed4113.

## Symptom

77 s after the revocation of the member c3, new connections with its certificate read every key from c1 and
c2, and a running c3 still committed a deletion.

## Cause

etcd got `--client-crl-file` and `--peer-crl-file` only if the list existed at its start. The restart that
would have loaded the list waited for every supervisor, and the revoked one was refused.

## Fix

- etcd always gets a list: a copy in the data directory that the supervisor keeps current, and that is empty
  at first. New connections are refused within a second, also without a quorum.
- Only a restart closes etcd's open connections. If a change narrows the trust, the voters remove the members
  that stay unreachable for 5 s, provided that a majority remains, and restart without them
  (src/store/member_exclusion.cc).
- Neither of two remaining voters can stop without ending the quorum. So each removes the other in turn, after
  deleting the generation key. That closes the store to clients until there are two voters again, so no write
  is confirmed from one disk.

Rejected without a trial: removing only the revoked member, since a list holds serial numbers and a stopped
member shows no certificate; and closing etcd's sockets through `pidfd_getfd`, which needs the right to trace
the process.

## Cost

With two voters left, the store was closed twice for about 2.5 s, and the second restart ended 16 s after the
revocation (one run). Without a majority of trusted controllers, a revoked one keeps its open connections;
`zinnia status` says that the list is not loaded.

## Test

tests/store/test_revoked_member.py, with c3 running, with c3 stopped, and without a quorum. All three time out
on 7ed4113.
