# Learners copy from a backup

## Problem

The first design had the primary scan its tables for a learner. The primary is the one replica whose
delay tenants see, and a rebalance moves exactly those vswitches whose switch has no CPU to spare.

## Decision

Any complete replica can serve a snapshot. The learner's log starts at position L and comes from the
primary. The source starts its scan only when its own log has reached L, and reports its position when
it reads the last chunk. The fuzzy-snapshot argument is unchanged: a slot that changes after L is
rewritten whole by the log, and any other slot has the same value on every replica.

Commit needs only the faster of two backups, so slowing one with a scan does not delay packets. The
same rule gives the fan-out for a move between sites at no cost: the other learners name the target as
their source, and it serves them once it is complete.

What it does not save: the primary still sends the log to each learner, also across a WAN.
