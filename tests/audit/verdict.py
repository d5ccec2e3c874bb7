"""The result of a check: what was examined, and each violation under its rule's name."""
from collections import Counter
from dataclasses import dataclass, field

MAX_EXAMPLES_PER_RULE = 5


@dataclass
class Verdict:
    counts: Counter = field(default_factory=Counter)
    violations: Counter = field(default_factory=Counter)
    examples: list[str] = field(default_factory=list)

    def add_violation(self, rule: str, description: str) -> None:
        self.violations[rule] += 1
        if self.violations[rule] <= MAX_EXAMPLES_PER_RULE:
            self.examples.append(f"{rule}: {description}")

    def merge(self, other: "Verdict") -> None:
        self.counts.update(other.counts)
        self.violations.update(other.violations)
        self.examples += other.examples
