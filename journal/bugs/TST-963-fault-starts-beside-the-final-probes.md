# TST-963: a seed's last fault started beside its final probes

**Found by** a model, in seed 67 of `--vxlan-lanes --moves 20`: "flow 62 does not resume".

**Cause.** The trace shows a gateway's pause that starts at the instant of the probes. The last request had scheduled it without a delay, and `finish_run` saw no active fault, so it sent each flow's only probe into the fault.

**Fix.** The run starts that fault before it waits for all faults to end. No limit, workload or draw changes.
