# GW-48: a standby's probe dropped packets that its machine routed

**Found by** a model tester of the gateway fixes. It was a regression from the second fix of GW-33, and never released.

**Symptom.** With an `ip rule from` for the floating address, 234 and 85 of 250,000 ingress packets that passed through the standby's machine were lost.

**Cause.** Linux looks up no route from an address that the machine lacks, so the standby added the address to `lo` for a moment each second.

**Fix.** The probe changes no address. It reads the rules that match by source, and finds the longest prefix in their tables. The same case lost 0 of 249,959 packets.

**Cost.** The probe must repeat the kernel's lookup, which caused GW-50.

**Test.** `test_a_standby_never_has_the_floating_address_while_it_probes` in `namespaces.tenant_path`.
