zinnia_add_test(function unit zinnia_function)

set(unsharded_tests
    # These read the store or the output buffers of one pipeline.
    Level2ConnectionTest.*
    PipelineTest.MixedBatchesKeepOrderAndContinueOnALearner
    */FirewallTest.CountersFollowTheirRulesThroughChanges/*
    # These test what docs/sharding.md lists as different.
    NatTest.AFullPairedAddressRefusesWhileANewSubscriberUsesAnother
    PolicerTest.SubscribersBeyondTheFlowLimitShareOneBucket)
list(JOIN unsharded_tests ":" filter)
add_test(NAME function.sharded COMMAND function_test --gtest_filter=-${filter})
set_tests_properties(function.sharded PROPERTIES LABELS unit TIMEOUT 900 ENVIRONMENT
                     ZINNIA_TEST_SHARD_COUNT=4)
