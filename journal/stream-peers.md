# Who may use a stream attachment

Any host that reached a TCP stream attachment replaced its tenant and received its traffic.

| Option | Result |
|---|---|
| TLS or a token | QEMU's `-netdev stream` sends neither. |
| Require `peers` | Closes every case, but each stored slice with a remote client stops at the gateway's upgrade. |
| Accept only local clients by default | The same outage, and any local user still replaces the tenant. |
| **`peers`, else the first client's address; never replace a responsive client** | Chosen. Existing slices keep working. |

With that alone, a host that connects first after the port opens wins, and the tenant is refused and
counted. The second step below closes that case, and the examples use Unix sockets.

Replacement existed so that a restarted client does not wait behind its half-open connection. A short
keepalive timeout would also close a connection that a partition only delays, and lose its frames.
Keepalives therefore only mark the connection: it is replaced if a permitted client connects while
three probes or retransmissions are unanswered.

The examples needed a protected directory that exists both under systemd and in a lab without root.
`unix:./NAME` uses the gateway's working directory, which needs no further option.

## Second step: `peers` is required beyond loopback

Pinning the first client left the default unsafe: after each start of the gateway, whoever connected before the
tenant got its traffic. `apply` now refuses a TCP attachment without `peers` unless it listens on 127.0.0.0/8.
The check is in validation and not in the gateway, so a stored slice keeps running with its pinned client, and
status names it until its file is corrected. Refusing in the gateway would have cut tenants off at the upgrade.
