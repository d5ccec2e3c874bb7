# Replacing the authority, and revoking certificates

## Problem

Version 0.1.0 read only the first certificate of `ca.crt`, and only at startup. Replacing the authority,
the only remedy for a stolen certificate, meant restarting every daemon at once, which lost every flow.
Nothing warned of an expiry.

## Rotation

| Option | Result |
|---|---|
| Read all certificates of the file, and restart the daemons one by one | Not built. A gateway's restart drops packets, and each daemon would restart twice. |
| Cross-sign the new authority | Not built. It saves the first step, but removing the old authority still needs a reload. |
| Reload the directory in running daemons (chosen) | `tests/security/test_rotation.py` rotates under traffic through a stateful firewall: no packet is lost, and no vswitch moves. |

etcd reloads its certificate but not its authorities. Leaving its restart to the operator would keep the
old authority trusted, silently, on the most valuable listener. The supervisors restart their members one
at a time instead. After 30 s a member no longer waits for its turn, because a restarted member cannot
join voters that do not trust it yet; the result is a rebuild, which is safe.

A wrong guess: `pki renew` first checked that a directory trusts the new authority by verifying that
authority's certificate. Both authorities have the same name, and OpenSSL failed the self-signed
certificate when it was second in the file. It now compares certificates. Other certificates carry their
issuer's key identifier, which renewal has to replace.

## Revocation

| Option | Result |
|---|---|
| A list in the store | Not built. It needs no copying, but cannot protect the store itself, and a restore would undo revocations. |
| Short lifetimes | Not built. They need an online authority, and Zinnia's stays off the fabric. |
| OpenSSL's CRL check | Not built. Authorities of 0.1.0 lack the key usage `cRLSign`, and a missing or expired list would refuse every peer. |
| A CRL file, read as a list of serial numbers (chosen) | etcd reads the same file in the same way. |

Renewal keeps the key, so revoking one serial number would leave a thief with the earlier certificate. The
authority therefore records what it issues, revokes by name, and refuses to renew a revoked key.

A handshake check alone leaves a revoked switch connected for good. Each TLS stream has a timer of about
1 s, which verifies the peer again if the directory has changed. The same timer reconnects a client whose
own certificate was renewed. So a controller always sees the current expiry of each peer, and the warning
needs no field in the control protocol.

## Two members restarted at once

In one test run, c2 found that c1 did not need a restart yet and began its own. 23 ms later c1 noticed the new file, found c2 still reporting a
quorum, and took precedence by name. The store lost its majority and was rebuilt, which took 6 s and lost nothing. A member now
announces its need for one maintenance interval before it acts. The race did not recur in 14 runs before that change, so only a unit test of the decision shows the fix.
