# The running fabric outranks an old store

## Problem

A store's generation is the top half of every version, so the first write to a restored record outranks whatever the
switches run. Only placements were confirmed before that write. Model testers found twelve severe bugs in the rest:
attachments, keys, outlines, deletions and IDs (bugs/RST-1 to RST-13).

## Options

| Option | Verdict |
|---|---|
| Switches keep the whole slice record and return it. | No `apply` would be needed, but every gateway would hold every tenant's rules, up to 2.5 MiB per slice. Not built. |
| Confirm the placement of an updated slice, and keep its running outline in the record. | Repairs would continue, but retirement, recovery and forwarding all need neighbors that the store lacks. Not built. |
| Send the slice's generation with every update, and freeze a slice that runs a later one. | Chosen. It needs one comparison, and covers changes that only a restarted gateway had seen. |

An unconfirmed record is never sent, and one check in front of all transactions refuses to give it a version.

The first version raised every placement's version at each `apply`, so that a version implied an outline. An existing
test requires that an update edits only the changed vswitches. Updates are now sent again under the same version, and a
switch keeps the outline with the highest generation.

## What remains

If every controller's disk is old, only the switches' reports show that a rebuild has repeated a generation (bugs/RST-15).
