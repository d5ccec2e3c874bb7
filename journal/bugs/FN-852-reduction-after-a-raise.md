# FN-850 to FN-852: a timeout that is raised and lowered again (open)

**Found by** a model tester of [FN-840](FN-840-timeout-changes-compound.md)'s fix. The programs from before FN-44's fix pass all three cases. The causes are inferred, no fix was tried, and none has a test.

| ID | Steps | Result | Cause |
|---|---|---|---|
| FN-852 | `limits.flows` is 100. `udp_s` goes 3, 600, and back to 3 after 7 s. | 20 s later no flow is listed, but 100 of 100 new flows drop as `table_full`, in all four functions. | The sweep keeps the extended deadline as its group's earliest. |
| FN-851 | `udp_s` goes 5 and 600, the vswitch splits, and it returns to 5. | 12 s later, 49 of 100 replies pass. | The new shard stores the extended deadline as the entry's own. |
| FN-850 | A NAT with two shards goes 600, 3 and 600, while one primary pauses for 0.15 s during the raise. A merge and a reduction to 3 follow. | 49 of 100 entries expire early. | `import_deadline` stores less than the entry's own deadline if the target recorded the raise later. |

All three come from a reduction taking back a raise. Letting an entry keep the longest timeout since its last packet is the next thing to try.
