# MOV-900: a later update delivers the datagrams that a lossy one has divided

**Found by** a model tester of the clients' record. `apply --allow-packet-loss` inserted a vswitch behind an attachment, and a plain `apply` removed it 5 s later. Nine datagrams arrived behind about 5,000 later packets.

**Cause.** The first fragments waited in the vswitch that stayed, and the last ones in the new vswitch. The second update recalled those, and the datagrams completed.

**Fix.** When a port's peer changes and the former one was a vswitch, the primary abandons that port's incomplete datagrams. A vswitch sends only whole ones, so they are from an earlier link. They count as `link_reset` with their next fragment.

**Rejected on paper.** Dropping them at the first update: the vswitch cannot tell it from one that only replaces the attachment, after which the datagrams rightly complete.

**What remains.** The mark is not replicated. A failover between the second update's commit and the recalled fragments loses it.

**Cost.** One lookup in a map that is usually empty, for each fragment.

**Test.** `test_a_later_update_completes_no_datagram_that_a_lossy_one_has_divided` fails without the fix.
