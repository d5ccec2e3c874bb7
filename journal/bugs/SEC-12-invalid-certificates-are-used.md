# SEC-12: etcd and the daemons used invalid certificate files

## Found by

A model tester of access control, at 7ed4113.

## Symptom

With a truncated tls.crt on c1, c3 could not rejoin. An expired tls.crt replaced a valid one.

## Cause

etcd read the live directory at each handshake. The validity period was checked only at the start.

## Fix

A reload refuses another certificate outside its validity period. etcd reads a copy of the last valid
certificate and key, which each reload replaces atomically. A first version wrote the copy from a timer, and
failed `test_running_controller_uses_a_renewed_certificate`, because etcd lagged behind the API.

## Cost

The data directory holds a copy of the private key, with mode 0600. etcd may present the former certificate
for 0.5 s. It still reads ca.crt itself at its start, and a reload does not check a certificate's issuer.

## Test

The cases with a truncated and an expired file in tests/store/test_certificate_changes.py, which fail on
7ed4113.
