"""The result of a check: what was examined, and each violation under its rule's name."""
from collections import Counter
from dataclasses import dataclass, field

MAX_EXAMPLES_PER_RULE = 5


def get_time_bucket(unix_time: float) -> int:
    return int(unix_time * 10)


@dataclass
class Verdict:
    counts: Counter = field(default_factory=Counter)
    violations: Counter = field(default_factory=Counter)
    examples: list[str] = field(default_factory=list)
    # By (time bucket of the transmission, tenant), before any exemption.
    losses: Counter = field(default_factory=Counter)
    worst_delays_s: Counter = field(default_factory=Counter)

    def record_delay(self, tenant: str, sent_at: float, delay_s: float) -> None:
        key = (get_time_bucket(sent_at), tenant)
        if delay_s > self.worst_delays_s[key]:
            self.worst_delays_s[key] = delay_s

    def add_violation(self, rule: str, description: str) -> None:
        self.violations[rule] += 1
        if self.violations[rule] <= MAX_EXAMPLES_PER_RULE:
            self.examples.append(f"{rule}: {description}")

    def merge(self, other: "Verdict") -> None:
        self.counts.update(other.counts)
        self.violations.update(other.violations)
        self.examples += other.examples
        self.losses += other.losses
        self.worst_delays_s |= other.worst_delays_s
