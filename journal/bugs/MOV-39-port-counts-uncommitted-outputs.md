# MOV-39: adjacent routers with distant backups dropped packets (fixed)

**Found by** a model engineer who traced MOV-34 in the simulator.

**Symptom.** Two routers with backups 380 ms away dropped 448 of 2,309 packets at 87% of the contracted rate, without a fault.

**Cause.** A port's queue lasts 0.5 s, and counted a packet during the commits of both routers.

**Fix.** Packets that wait for the router's own commit count only against the wider limit for unfreed packets.

**Cost.** A blocked port can hold the input of one more commit.

**Test.** `Router.AdjacentRoutersWithDistantBackupsDropNothing` fails without the fix.
