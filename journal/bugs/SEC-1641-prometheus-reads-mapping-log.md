# SEC-1641: Prometheus's certificate could read the subscribers' log

**Symptom.** `zinnia mappings` worked with the `read-only` certificate that the manual gave to Prometheus, although the manual's table of roles did not grant it.

**Cause.** One role served both people who watch the fabric and a scraper, and the route was added to it with the other queries.

**Fix.** The role `metrics` reads only `/metrics`. `read-only` loses the mapping log, which stays with operators and the slice's tenant.

**Cost.** A log reader with a `read-only` certificate needs another one. The changelog has the step.

**Test.** `test_metrics_reaches_no_route_of_the_api_and_read_only_no_mapping_log` tries every route. The monitoring tests scrape with the new role.
