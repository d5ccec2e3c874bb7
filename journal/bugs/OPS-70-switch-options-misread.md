# OPS-70: a switch read a leading zero as octal, and advertised port 0 (fixed)

**Found by** a model tester of access control, and reproduced by a model reviewer.

**How it showed.** `--capacity-flows 0100` registered a capacity of 64, and `--mtu 01500` was "not in range 1024 to 65000". A switch registered with `--advertise HOST:0`.

**Cause.** CLI11 derives an integer's base from its prefix. The check of the advertised address ignored its port.

**Fix.** The switch removes leading zeros from its integer options, and refuses port 0 in `--advertise`.

**Cost.** A value that was meant as octal is now decimal.

**Test.** tests/security/test_switch_options.py. Its three cases fail without the fix.
