# FN-13: `mappings --follow` skips the start of a new log

**Found by** a model tester of tenant functions.

**How it showed.** After a rename of the NAT, 50 of 101 mappings were omitted without a notice.

**Cause.** A page did not identify its log.

**Fix.** Pages have a `log_id`, from the vswitch, its generation and the function. The command exits with an error when
it changes.

**Cost.** Switches and controllers of 0.2.0 report none.

**Test.** `CliTest.MappingsReportsThatTheLogWasReplaced`.
