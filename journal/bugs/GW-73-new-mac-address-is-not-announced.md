# GW-73: a new MAC address on `floating_interface` stopped ingress

**Symptom.** No frame arrived for 47 s, until the remote neighbor entry had expired. The slice was `protected`.

**Cause.** Only a change of the port's mode started gratuitous ARP.

**Fix.** Each renewal compares the interface's index, MAC address and count of carrier changes. A difference starts the announcements again. The outage was 0.3 s in one run.

**Cost.** None: the renewal already read the interface. It does so every 250 ms, so the outage can reach 0.5 s.

**Test.** `test_a_new_mac_address_is_announced` in `namespaces.underlay_link`. At 558fa266 no announcement follows.
