"""The sections of suite.py that run scenarios of zinnia-lab."""

import argparse
import dataclasses
import json
import re
from collections.abc import Callable
from typing import Any

import functions
import run
from event_scenarios import EventScenario, ReportFigure, list_figures
from summary import Figure, Summary, describe_failure

Spec = dict[str, Any]

MAX_LOSSLESS_P99_US = 5000
LOSSLESS_HOLD_S = 30
# A quick search holds each rate for a short time, and then corrects its result with long trials.
QUICK_SEARCH_HOLD_S = 3
RATE_STEP = 0.9
MAX_HOLD_TRIAL_COUNT = 4
LOSSLESS_FIGURES = {"throughput": Figure("Lossless rate, M packets/s", at_least=6),
                    "flow-setup": Figure("Lossless rate, M new flows/s", at_least=2)}
SHARDED_LOSSLESS_FIGURES = {"large-tenant": Figure("Lossless rate, M packets/s", at_least=10),
                            "bulk-tenant": Figure("Lossless rate, M packets/s", at_least=1.5)}


class Session:
    """The options and the results of one invocation of suite.py."""

    def __init__(self, options: argparse.Namespace) -> None:
        self.options = options
        self.summary = Summary()
        # By scenario, once the section `lossless` has found them.
        self.lossless_rates: dict[str, float] = {}
        self.report_count = 0

    def list_seeds(self, quick_run_count: int) -> range:
        return range(self.options.runs or (3 if self.options.full else quick_run_count))

    def run_scenario(self, name: str, scenario: Spec, seed: int) -> Spec:
        """Keeps the report and its page in the output directory."""
        self.report_count += 1
        stem = self.options.output_directory / f"{self.report_count:03}-{name}"
        page_path = stem.with_suffix(".html")
        report = run.run_scenario(scenario, seed, self.options, page_path)
        stem.with_suffix(".json").write_text(json.dumps(report, indent=2))
        if name == "hot-firewall" and seed == 0 and not describe_failure(report):
            stem.with_name("move-delay.svg").write_text(extract_plot(page_path.read_text()))
        return report


def extract_plot(page: str) -> str:
    match = re.search("<svg.*</svg>", page)
    if match is None:
        raise ValueError("the page of zinnia-lab has no plot")
    return match[0] + "\n"


def add_figures(summary: Summary, name: str, report: Spec, figures: list[ReportFigure]) -> None:
    if not summary.accept_report(name, report):
        return
    for item in figures:
        try:
            summary.add_value(name, item.figure, item.compute_value(report))
        except KeyError as error:
            summary.failures.append(f"{name}: the report has no field {error}")


def measure_events(session: Session, scenarios: dict[str, EventScenario]) -> None:
    for name, settings in scenarios.items():
        repeat_count = None if session.options.full else settings.quick_repeat_count
        variants = [(name, run.Overrides(repeat=repeat_count), settings.figures)]
        if settings.has_controller_variants:
            variants += [(f"{name}-{variant}-controllers", run.Overrides(controllers=variant),
                          list_figures(outage_max_ms=50, lost=0))
                         for variant in run.CONTROLLER_VARIANTS]
        if tenant_count := settings.larger_tenant_count:
            variants.append((f"{name}-{tenant_count}", run.Overrides(tenant_count=tenant_count),
                             [dataclasses.replace(item, figure=Figure(item.figure.label))
                              for item in settings.figures]))
        for label, overrides, figures in variants:
            for seed in session.list_seeds(settings.quick_run_count):
                report = session.run_scenario(label, run.load_scenario(name, overrides), seed)
                add_figures(session.summary, label, report, figures)


def is_lossless(report: Spec) -> bool:
    return (not describe_failure(report)
            and report["packets"]["delivered"] == report["packets"]["sent"]
            and report["steady"]["one_way_p99_us"] < MAX_LOSSLESS_P99_US)


def has_violation_besides_loss(report: Spec) -> bool:
    """Overload may lose or delay packets, and nothing else."""
    packets = report.get("packets", {})
    return bool(report.get("flows", {}).get("mapping_changed") or any(
        packets.get(field) for field in
        ("duplicated", "reordered", "corrupted", "cross_tenant", "denied_delivered")))


def find_lasting_rate(rate: float, run_trial: Callable[[float], Spec]) -> tuple[float, Spec]:
    """Steps up or down from `rate` until one trial was lossless and one was not.

    Returns the rate and the report of the highest lossless trial. If there is none, or a trial
    broke a promise, it returns that trial's.
    """
    lossless_trial, failed_trial = None, None
    for _ in range(MAX_HOLD_TRIAL_COUNT):
        report = run_trial(rate)
        if has_violation_besides_loss(report):
            return rate, report
        if is_lossless(report):
            lossless_trial, rate = (rate, report), round(rate / RATE_STEP)
        else:
            failed_trial, rate = (rate, report), round(rate * RATE_STEP)
        if lossless_trial and failed_trial:
            break
    result = lossless_trial or failed_trial
    assert result is not None
    return result


def search_lossless_rate(session: Session, name: str, seed: int) -> tuple[float, Spec]:
    def run_trial(overrides: run.Overrides) -> Spec:
        return session.run_scenario(name, run.load_scenario(name, overrides), seed)

    report = run_trial(run.Overrides(
        hold_s=LOSSLESS_HOLD_S if session.options.full else QUICK_SEARCH_HOLD_S))
    search = report.get("search", {})
    rate = search.get("highest_lossless_rate") or search.get("lowest_failing_rate", 0)
    if session.options.full or not rate or has_violation_besides_loss(report):
        return rate, report
    return find_lasting_rate(rate, lambda trial_rate: run_trial(
        run.Overrides(hold_s=LOSSLESS_HOLD_S, rate=trial_rate)))


def measure_lossless_rates(session: Session,
                           figures: dict[str, Figure] = LOSSLESS_FIGURES) -> None:
    summary = session.summary
    for name, figure in figures.items():
        for seed in session.list_seeds(1):
            rate, report = search_lossless_rate(session, name, seed)
            if not summary.accept_report(name, report):
                continue
            if not is_lossless(report):
                summary.failures.append(f"{name}: even the lowest rate tried was not lossless")
                continue
            session.lossless_rates[name] = min(rate, session.lossless_rates.get(name, rate))
            summary.add_value(name, figure, rate / 1e6)
            summary.add_value(name, Figure("Its one-way p99, ms"),
                              report["steady"]["one_way_p99_us"] / 1e3)
            if name == "throughput":
                summary.add_value(name, Figure("Bytes per firewall entry", 96),
                                  report["steady"]["bytes_per_firewall_entry"])


def measure_functions(session: Session) -> None:
    for seed in session.list_seeds(2):
        for name, case in functions.CASES.items():
            report = session.run_scenario(name, functions.make_scenario(case, 2), seed)
            if not session.summary.accept_report(name, report):
                continue
            packet_rate = report["steady"]["packets_per_primary_core_s"]
            session.summary.add_value(name, Figure("M packets/s per primary core"),
                                      packet_rate / 1e6)
            if "sizes" in case.traffic:
                session.summary.add_value(name, Figure("Gbit/s per primary core", at_least=10),
                                          packet_rate * case.traffic["sizes"][0]["bytes"] * 8 / 1e9)
            if case.slice_count > 1:
                session.summary.add_value(name, Figure("One-way p99, ms"),
                                          report["steady"]["one_way_p99_us"] / 1e3)
