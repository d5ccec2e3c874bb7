"""Collects the values of repeated runs, and formats their medians and ranges beside the targets."""

import dataclasses
import statistics
from typing import Any


@dataclasses.dataclass(frozen=True)
class Figure:
    label: str
    # The target, which every run must meet.
    at_most: float | None = None
    at_least: float | None = None

    def format_target(self) -> str:
        if self.at_most is not None:
            return f"at most {self.at_most:g}"
        return "" if self.at_least is None else f"at least {self.at_least:g}"

    def format_verdict(self, values: list[float]) -> str:
        if self.at_most is not None:
            met_count = sum(value <= self.at_most for value in values)
        elif self.at_least is not None:
            met_count = sum(value >= self.at_least for value in values)
        else:
            return ""
        if met_count == len(values):
            return "yes"
        return f"no, only in {met_count}" if met_count else "no"


def format_number(value: float) -> str:
    """Keeps three significant digits, and every digit of a larger integer part."""
    return f"{value:,.0f}" if abs(value) >= 999.5 else f"{value:.3g}"


def describe_failure(report: dict[str, Any]) -> str:
    """Returns why a report of zinnia-lab does not count, or an empty string if it does."""
    if not report["valid"]:
        return str(report["invalid_reason"])
    return str(report["violations"][0]) if report["violations"] else ""


class Summary:
    def __init__(self) -> None:
        self.values: dict[tuple[str, Figure], list[float]] = {}
        self.failures: list[str] = []

    def add_value(self, group: str, figure: Figure, value: float) -> None:
        self.values.setdefault((group, figure), []).append(value)

    def accept_report(self, group: str, report: dict[str, Any]) -> bool:
        """Returns True if the run passed. Otherwise it records the failure."""
        failure = describe_failure(report)
        if failure:
            self.failures.append(f"{group}: {failure}")
        return not failure

    def format_markdown(self) -> str:
        lines = ["| Benchmark | Figure | Runs | Median (range) | Target | Met |", "|---" * 6 + "|"]
        for (group, figure), values in self.values.items():
            median = statistics.median(values)
            text = format_number(median)
            if len(values) > 1:
                text += f" ({format_number(min(values))} to {format_number(max(values))})"
            lines.append(f"| {group} | {figure.label} | {len(values)} | {text} | "
                         f"{figure.format_target()} | {figure.format_verdict(values)} |")
        if self.failures:
            lines += ["", "Failed runs, which the table leaves out:", ""]
            lines += [f"- {failure}" for failure in self.failures]
        return "\n".join(lines) + "\n"
