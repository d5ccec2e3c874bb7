# GW-82: a source with a small MTU required no large ping

**Symptom.** Both gateways had an MTU of 1460, and the target's switch port 1300. The move committed, all 1400-byte frames were lost from then on, and the slice was `protected`.

**Cause.** Neither gateway could send the 1500-byte ping of the default `vxlan.mtu`, so small pings sufficed.

**Fix.** After `EMSGSIZE`, a gateway sends a ping of its route's MTU.

**Cost.** A route lookup for each round of pings, on such gateways only.

**Test.** `namespaces.underlay_link`.
