"""The arithmetic and the verdict of count_instructions.py."""

from count_instructions import Cost, list_excesses, parse_profile

PROFILE = """events: Ir Dr Dw I1mr D1mr D1mw ILmr DLmr DLmw
ob=/build/node_benchmark
fn=send
10 400 0 0 0 0 0 0 6 2
cob=/usr/lib/libIPSec_MB.so.1
cfn=encrypt
calls=1 0
+1 9000
+1 200
ob=/usr/lib/libIPSec_MB.so.1
fn=encrypt
0 9000
"""


def test_counts_own_costs_without_the_cipher() -> None:
    assert parse_profile(PROFILE, 2) == {"send": Cost(300, 4)}


def test_fails_only_above_the_tolerance() -> None:
    budget = Cost(1000, 100)
    assert list_excesses("case", Cost(1019, 102.9), budget) == []
    assert "1021.0 instructions" in list_excesses("case", Cost(1021, 100), budget)[0]
    assert "103.1 misses" in list_excesses("case", Cost(1000, 103.1), budget)[0]
