# ISO-1601: one tenant's backlog dropped another's packets

**Symptom.** In `scenarios/gateway-memory-pressure.yaml`, a backlog fills a gateway's 128 MiB. A bystander at 9% of its contracted rate, 100 ms from its firewall, lost about 30,000 packets.

**Cause.** Over the capacity, every link's limit fell to 4 MiB, bytes in flight included. The bystander had 4.5 MB in flight. The backlog kept its memory, so the state lasted.

**Fix.** `LinkSender::get_allowed_size()` limits a slice's *untransmitted* bytes to the memory that remains free, which is the dynamic threshold of shared-buffer switches.
N backlogs that grow together get 1/(N + 1) each, and one such share stays free. All links of a slice divide one share. Bytes in flight are bounded by the path's window, and do not count.

**Not chosen.**

| Option | Why not |
|---|---|
| Capacity / number of slices | With 2,000 mostly idle slices, each gets 2 MiB. |
| Capacity / number of backlogged slices, applied over the capacity | A queue cannot give memory back, so backlogs that start one after another take 1 + 1/2 + 1/3 + ... of the capacity: 2.8 times at 100 slices of 250 MB. |

**Cost.** A lone backlog gets half of the free memory instead of all. A later backlog's share is smaller than that of an earlier one which has stalled: a quarter beside a half. A queue under 4 MiB now needs one comparison per packet.

**Tests.** The three of `QueueShareTest`, which all failed before.

**On real processes.** In one run of the scenario on a busy machine, `steady` lost nothing, with a p99 of 109 ms.
