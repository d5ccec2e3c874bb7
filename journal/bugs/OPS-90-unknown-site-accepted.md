# OPS-90: an unknown site was accepted

**Symptom.** An update to `site: croe1` succeeded, and the slice was `protected`.

**Cause.** Only the placement of a new vswitch read `site`. `site_rtts` likewise accepted any name.

**Fix.** A new or changed `site` must have a switch that is no gateway, and each site of a new RTT must exist. A stored site may
stay after its last switch is deleted. Refusals of switch, machine, site and vswitch names suggest the nearest name. Those of
slice names do not, because tenants can request them.

**Cost.** A site's switches must register before a slice or a setting names it.

**Test.** tests/reconciler/name_checks_test.cc.
