# OPS-540: sums of flows and rates were up to 50% off around a split or merge

**Found by** a model tester of the dashboard. 900 flows counted as 1,327 during a copy, and 300,000 as 150,000 after a merge.

**Cause.** The view added the shards' last reports, which were taken on either side of the transfer.

**Fix.** The view has `is_load_incomplete` during the operation, and until every member has sent two reports with the final map. The command and the dashboard then show `unknown`.

**Cost.** No figures are shown for that time. The tables of functions and backends show `unknown` too, and `zinnia_function_flows` is absent, which restarts the 5 minutes of its alert.

**Test.** `test_the_flow_count_is_exact_or_incomplete_around_a_split_and_a_merge`, which read 910 of 600 flows before the fix, and `test_an_incomplete_flow_count_is_unknown`.
`test_the_flow_counts_of_functions_are_exact_or_absent_around_a_split` covers the table and the metric.
