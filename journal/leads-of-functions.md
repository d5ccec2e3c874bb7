# Settled leads about functions

Model testers noted these without confirming them.

| Lead | Verdict |
|---|---|
| A keep-alive for an ended flow has no MAC addresses. | Fixed: [FN-34](bugs/FN-34-keep-alive-without-mac-addresses.md). |
| Reassembly keeps only the first fragment's ECN bits. | Fixed: [FN-35](bugs/FN-35-reassembly-loses-ecn.md). |
| Mapping logs and the checks of chained load balancers have no bound. | Fixed: [ISO-11](bugs/ISO-11-uncounted-memory.md). |
| Fragmentation at an MTU of 68 delays another slice. | Fixed: [ISO-17](bugs/ISO-17-small-mtu-delays-other-slice.md). |
| A pause of both backups in a chain causes policer drops. | Fixed: [FN-31](bugs/FN-31-inherited-outputs-look-like-a-burst.md). |
| `apply --wait` may return before the configuration commits. | From the source: `Replica::build_status` now reports the committed version only. |
| A backend's reply after its flow has expired leaves untranslated, and opens a direct flow. | From the source, as documented: an expired entry matches nothing, and the packet equals the first one of a direct flow. |
| Raising a timeout does not extend idle entries. | Open: [FN-44](bugs/FN-44-raised-timeout-skips-idle-entries.md). |
| Updates of ten maximal firewalls cause elections and delay another slice. | In one run of four such updates, the other slice had no election and no loss. Its longest delay was 73 ms, against 10 ms without updates. That includes the sending script's own work on the updates. |
| A slow reader hides a dead backend. | Open: [FN-42](bugs/FN-42-slow-reader-hides-dead-backend.md). |
| Secondary buckets count toward a policer's bucket limit. | From the source: each counts as a third of a bucket, within the documented limit on all buckets. |
| Sites with different delays each get a policer's burst. | From the source: a second burst consumes idle time from the main bucket's history, or else is charged to that bucket. The packets admitted up to any time therefore stay within the rate plus one burst. |
| A slice behind a slow reader is reported as unavailable. | Reproduced in most runs, without loss. The report is that of a link without progress for 2 s. Probably the stream socket's 8 MiB buffer becomes writable only when most of it has drained (inferred). Not changed. |

Functions were still not tested under partitions, on routed or VXLAN attachments in those runs, or with a function fault during an undo.
