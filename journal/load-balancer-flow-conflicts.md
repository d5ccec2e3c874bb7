# Direct flows and removed backends

The options below were reasoned; only the chosen ones were built, and their cost was not measured.

## One client port, directly and through the service

After translation both flows have the same five-tuple. Direct replies got the service's address, and a
Linux client's connection failed, in either order of opening.

| Option | Result |
|---|---|
| Always translate the client's port | A direct flow can use any port, so conflicts become rare and random. Backends lose the true port. |
| Create an entry only when a direct packet conflicts | Fixes only the order in which the service's flow is first. |
| Track all traffic that passes | Fixes both, but spends entries on traffic that cannot conflict. |
| Track direct flows with configured backend ports | Chosen. The later flow gets another port. |

Other TCP and UDP traffic pays one more flow lookup and one set lookup. A direct flow that has no entry,
because it was idle beyond its timeout or a limit refused it, is not protected until its next packet.

## Removed backends

Health checks came from the configuration, so they stopped at a backend's removal, which is just when
operators stop the backend. Its UDP clients then stayed for the drain timeout of 300 s.

Moving UDP flows at the removal would be simplest, but ends live sessions that the drain exists to keep.
Checks now follow the replicated records instead. For a service without checks, sending echo requests
unasked would misjudge backends that filter them. The evidence there is passive: 10 s without a reply to any
client. That misjudges one-way protocols, whose flows then move early, so it applies only to removed
backends and not to `drain`. The deadline shares the field of the check round, so the record keeps its size.

A new SYN on a flow of a draining backend replaces the flow. Waiting for the backend's answer, as for other
backends, hangs if it is dead and gives it a new connection if it is not. An established connection is
[kept until the handshake completes](bugs/FN-32-forged-syn-ends-draining-connection.md).
