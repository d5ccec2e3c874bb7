# The full fabric on separate machines

## Question

Do delay, false suspicions and the consolidation's time stay flat as hosts and traffic grow together? One machine cannot
answer that: 2,000 switches saturate its 32 cores at 0.1M packets/s. `scenarios/full-fabric.yaml` therefore runs at an eighth of its size, and
then at the full size with the same load per host.

[Earlier hosts](separate-machines.md#a-load-that-the-network-carries) carried about 60,000 datagrams/s each. The first run raises the rate in steps
and measures the network, to find the load at which the other runs can have a control.
