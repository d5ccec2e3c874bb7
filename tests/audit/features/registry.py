"""The audit's cases by name."""
from typing import Callable, NamedTuple

from features.audit import Audit
from features.cluster import Topology


class Case(NamedTuple):
    topology: Topology
    # The second argument is the duration of its random rounds, in seconds.
    run_steps: Callable[[Audit, float], None]


CASES: dict[str, Case] = {}


def register_case(topology: Topology) -> Callable:
    """Registers a function `audit_NAME` as the case NAME."""
    def register_function(function: Callable[[Audit, float], None]) -> Callable:
        CASES[function.__name__.removeprefix("audit_")] = Case(topology, function)
        return function

    return register_function
