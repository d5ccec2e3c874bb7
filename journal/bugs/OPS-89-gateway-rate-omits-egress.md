# OPS-89: a gateway's rate omitted its egress

**Symptom.** A gateway that delivered 24,000 packets/s showed a rate of 1.

**Cause.** The rate summed `packets_in`. That is every packet of a vswitch, but only one direction of an attachment.

**Fix.** A gateway's rate is its ingress plus its egress, in the API and thus in `top`, the metrics and the dashboard.

**Cost.** None. The planner's input is unchanged.

**Test.** `test_the_rate_of_a_gateway_includes_its_egress`.
