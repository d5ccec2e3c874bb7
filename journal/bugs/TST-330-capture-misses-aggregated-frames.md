# TST-330: a test's capture missed the frames of aggregates

**How it showed.** On an overloaded machine, `test_a_paused_gateway_without_a_controller` reported a loss in a flow that had not passed the paused gateway.
The flow had lost the same ten datagrams as the flows that left through that gateway.

**Cause.** The test found the gateway's flows in tcpdump's text, which decodes only the first frame of a GSO send. Under CPU contention a gateway sends more aggregates.
In the failed run's last capture, some egress flows appeared once or twice in 16 datagrams.

**Fix.** The test searches the captured bytes, and so finds every frame. Its assertions are unchanged.

**Test.** With a gateway that was stopped for 20 ms in every 25, one capture had 16 datagrams for the flow with the fewest, of which tcpdump decoded as few as one.
