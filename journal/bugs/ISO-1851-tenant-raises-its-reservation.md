# ISO-1851: a tenant raised its own reservation

**How it showed.** A slice committed 20 Mbit/s through a vswitch in each of two sites. With its `tenant` certificate it exchanged their order, so that its chain crossed the link between the sites three times.
The reservation rose from 22.5 to 67.5 of 90 Mbit/s, and an operator's next contract was refused. When the change did not fit, the refusal told the tenant the sites' names and the total of all slices.

**Cause.** Links were a tenant's field before contracts, and admission computes the reservations from them.

**Fix.** Only an operator changes the links of a slice with a contract. Admitting the changes that raise no total was rejected on paper: a tenant could lower its reservation and then not undo that.

**Cost.** Such a tenant needs an operator to rewire its slice.

**Test.** `test_tenant_changes_no_link_of_a_slice_with_a_contract` got status 200 before the fix.
