# OPS-110: a key rotation of a sharded slice never ended

## Found by

Reading the distributor while adding splits. No release has shards.

## Symptom

After a rotation was requested, the slice kept sending with its old key, and accepted both.

## Cause

A change of the slice's record was sent again only to shard 0 of each vswitch. Switches with only other shards never got the new key, and the rotation waited for them.
New drain fences and generations took the same path.

## Fix

It is sent to every shard.

## Cost

One more update for each replica of the other shards.

## Test

`ShardsTest.KeyRotationReachesEveryShard`, which fails without the fix.
