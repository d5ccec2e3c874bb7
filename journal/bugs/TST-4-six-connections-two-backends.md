# TST-4: six connections need not reach both backends

**Found by** a run of the release stage on an idle machine.

**Symptom and cause.** `namespaces.systemd_unit` expected six connections from random ports to reach both backends, for each of three
tenants. A correct balancer fails that with a probability of 1 - (31/32)^3, or 9%.

**Fix.** Each tenant opens further connections until it has 30, and must then have seen exactly both backends. The probability is 2e-9 per
tenant. The check of each connection after a restart or move is unchanged.

**Cost.** 24 more requests per tenant.

**Test.** `namespaces.systemd_unit`.
