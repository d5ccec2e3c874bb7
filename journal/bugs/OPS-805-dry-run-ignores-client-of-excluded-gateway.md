# OPS-805: a dry run accepted the exclusion of a gateway whose client had no second connection

**Found by** a model tester of [OPS-521](OPS-521-dry-run-approves-impossible-drain.md)'s and [OPS-522](OPS-522-dry-run-accepts-refused-update.md)'s fixes. `apply` then refused the update, and had applied a part of the directory.

**Cause.** The dry run only created the first move of the real update, which asks the gateways later. It also examined one attachment and one target.

**Fix.** It examines each target of each attachment, with the reported clients.

**Cost.** None.

**Test.** `test_the_check_of_an_excluded_gateway_needs_a_client_at_the_target`.
