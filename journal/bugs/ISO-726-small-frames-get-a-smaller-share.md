# ISO-726: bulk tenants starved a tenant with small frames below its equal share

**Found by** a model tester of isolation, as a remainder of [ISO-508](ISO-508-bulk-tenants-starve-egress.md).

**Symptom.** Beside six bulk tenants at 20 Mbit/s, one that offered 2.6 Mbit/s in frames of 64 to 200 bytes got 1.1, and counted `queue_full`.

**Causes.** The window divided the kernel's memory, of which a small datagram takes several times its size. A sender of large datagrams also exceeded its share by up to one of them in every wait.

**Fix.** The window counts bytes on the wire. Between contenders the sum of the sends decides, and a measurement only shows when they have left. An excess is subtracted from the next share.

**What failed.** Scaling the measurements alone left the tenant 3.6 s behind after 20 s. Rounding each share up to whole datagrams made that 7.3 s.

**Cost.** None measured.

**Test.** `test_small_frames_get_an_equal_share_of_the_bytes` in `namespaces.egress_window`: 36 to 39% of a bulk tenant's bytes before, 87 to 89% after. The tester's script has no backlog.
