zinnia_add_test(function unit zinnia_function)

set(unsharded_tests
    # These read the store or the output buffers of one pipeline.
    Level2ConnectionTest.*
    */FirewallTest.ConnectionMayPassItsWindowOnlyAfterStateLoss/*
    PipelineTest.MixedBatchesKeepOrderAndContinueOnALearner
    */FirewallTest.CountersFollowTheirRulesThroughChanges/*
    # These test what docs/sharding.md lists as different.
    NatTest.AFullPairedAddressRefusesWhileANewSubscriberUsesAnother
    PolicerTest.SubscribersBeyondTheFlowLimitShareOneBucket)
list(JOIN unsharded_tests ":" filter)
add_test(NAME function.sharded COMMAND function_test --gtest_filter=-${filter})
set_tests_properties(function.sharded PROPERTIES LABELS unit TIMEOUT 900 ENVIRONMENT
                     ZINNIA_TEST_SHARD_COUNT=4)

set(stationary_tests
    # These read the store of one pipeline, which a transfer writes.
    */DeadlineRefreshTest.BusyFlowsWriteRarely*/*
    */DeadlineRefreshTest.ALearnerKeepsARefreshThatOvertakesItsEntry/*
    */DeadlineRefreshTest.AnUndoneRefreshRestoresTheDeadline/*
    */FirewallTest.AddressResolutionPassesWithoutState/*
    */FirewallTest.BusyFlowWritesRarelyAndExpiresOnTime/*
    */FirewallTest.InvalidPacketsChangeNoState/*
    NatTest.OnlyAResetNearTheSequenceNumberChangesTheState
    PipelineTest.StateFollowsTheFunctionIdAndSurvivesAnInvalidConfiguration
    # Each shard has the whole burst of these rates.
    */FirewallTest.MemoryAndRateLimitsRefuseOnlyNewFlows/*
    MergedInputTest.*
    PausedFlowsTest.*
    PolicerTest.ALoweredLimitAdmitsItsRateAtOnce
    PolicerTest.APacketLargerThanTheBurstStillGetsTheBitRate
    PolicerTest.AdmitsTheBurstAndThenTheRateInOneDirection
    PolicerTest.TheDefaultByteBurstKeepsTheTokensOfARetransmissionTimeout
    RouterTest.ForwardsWithEveryTtlAndLimitsErrors
    # Merged records count more toward the memory limit.
    MappingLogBoundTest.ALogAboveTheMemoryLimitKeepsItsLength
    # The time of a state loss belongs to a shard.
    NatTest.RecoveryPortsAreAllocatedOnlyWhileUnknownMappingsMayExist
    NatTest.RepeatedRecoveriesShareNoPort
    # A transfer restarts the timeout of a silent backend.
    LoadBalancerTest.WithoutChecksARemovedBackendKeepsUdpFlowsWhileItReplies)
list(JOIN stationary_tests ":" transfer_filter)
add_test(NAME function.transfers COMMAND function_test --gtest_filter=-${filter}:${transfer_filter})
set_tests_properties(function.transfers PROPERTIES LABELS unit TIMEOUT 900 ENVIRONMENT
                     "ZINNIA_TEST_SHARD_COUNT=4;ZINNIA_TEST_TRANSFERS=1")
