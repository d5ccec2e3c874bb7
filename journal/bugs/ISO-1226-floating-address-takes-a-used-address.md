# ISO-1226: a floating address took an address that another slice needs (partly fixed)

**Found by** a model tester of isolation. One slice's floating address equalled another's `vxlan.remote`. `apply` accepted it, the gateway took the address, and the other slice lost 1,265 of 1,278 frames while it stayed `protected`. With a gateway's tunnel address instead, that gateway lost its controller.

**Cause.** A floating address was compared only with other `listen` addresses.

**Fix.** Within one network namespace, a floating address conflicts with a `remote`, in either order, unless the two attachments send to each other with one VNI. The first version exempted all equal VNIs, which a model tester of the fix broke with a third address (ISO-1402). The second took a wildcard `listen` for the other end's remote (ISO-1464), so such a tunnel now needs explicit addresses.

**Open.** A switch's tunnel address, and an anycast address, are not compared; no fix was tried. The controller cannot know the underlay's other hosts at all.

**Cost.** One more index key for each VXLAN attachment.

**Tests.** `FloatingConflictTest.*`: the four refusals failed without the fix, and the tunnel address is an expected failure. The tester's script holds for `remote`.
