# Address reservations

## Problem

Four known bugs had one cause: a timer or nothing at all decided when an address could go to another tenant.

| Bug | Who still held the former tenant's traffic |
|---|---|
| ISO-18 | The remote endpoint, beyond the 4 s quarantine |
| GW-35 | The machine of a deleted gateway |
| ISO-26 | A paused gateway in another site |
| ISO-28 | A stream client, which reconnects by design |

The earlier entries proved that no gateway can date a VXLAN packet, and concluded that no fix exists. That assumed that the controller must reuse an address by itself.

## Decision

From feature level 3 on, an address that a slice gives up stays reserved for the slice's name until `zinnia release`. Only the operator knows whether the remote side has changed its tenant.
The gateways' confirmations, the quarantine and the flush stay. The quarantine starts again at the release, because the former tenant may send until the operator has reconfigured its host.

None of the rejected options below was built, so they have no measurements.

| Question | Chosen | Rejected |
|---|---|---|
| Records | One for each slice name, and one for each deleted gateway. The cache indexes their entries by address. | The gateway's record, which every `apply` rewrites and `delete switch` erases. One record for each address, because deleting a gateway of 4,000 slices would exceed the 2,047 operations of a transaction. |
| Scope of a VNI with its remote, and of a floating address | The cluster, at both feature levels | The site (ISO-26). Sites with overlapping underlay addresses now need distinct VNIs. Stored duplicates keep running, and may change gateways within their sites. |
| A fixed VXLAN `listen` address | Not reserved, because tenants share it | |
| A gateway that has not confirmed | The release waits, also with `--force`. | Letting `--force` pass it. The paused process would send its frames when it resumes. |
| A deleted gateway of a `site` attachment | Needs `--force` at the slice's later release, even if it was drained. | Trusting its last report, which a restarted controller no longer has |
| A release with nothing reserved | Succeeds and says so, so that scripts can repeat it at either level | An error |

## Another tenant with the same name

At first a new slice of the name needed no release, because a tenant certificate grants access by slice name, so the name counted as the tenant's identity.
A reservation now belongs to the slice's ID ([ISO-600](bugs/ISO-600-reused-name-takes-addresses.md)).

## What a tenant learns

A tenant cannot choose addresses, list reservations or release them, so it never gets such a refusal. The review of that claim found one older exception: after a restore, an attachment's
`detail` named the other slice that had its address. It now says only that one exists.

## Restore

| Lost write | Result |
|---|---|
| An update that gave an address up | The restored attachment's address counts as reserved, and the `apply` that adopts the update stores that. |
| A deletion | The restored slice holds its addresses again. |
| A release | The reservation returns. A slice that already runs with the address is still adopted. |
| A creation | Deleting that slice reserves the addresses that its gateways report. |
| Both the claim of an address and its end | The gateway's process remembers it, and the store reserves it again ([ISO-504](bugs/ISO-504-restore-frees-address.md)). |

## A gateway that changes its machine or site

At first that left no reservation, because a container whose machine name changes at each start would grow the record without a bound. It leaked frames on real processes (ISO-29, ISO-30).
The gateway's record now gets one entry for each VXLAN address, which names only the first machine. Sockets and TAP names followed with [ISO-505](bugs/ISO-505-relocated-gateway-frees-socket.md).
