"""The scenarios with a fixed load, and the figures and targets of each."""

import dataclasses
import operator
from collections.abc import Callable
from typing import Any

from summary import Figure


@dataclasses.dataclass(frozen=True)
class ReportFigure:
    """`field` of a report, relative to its field `control` if that is set, times `scale`."""

    figure: Figure
    field: str
    control: str | None = None
    scale: float = 1e-3
    # Takes the values of `field` and `control`.
    compare_values: Callable[[float, float], float] = operator.sub
    # A field of the group `tenants` is the maximum of the tenants whose name has this prefix.
    tenant_prefix: str = ""

    def compute_value(self, report: dict[str, Any]) -> float:
        # The lab omits this group if nothing moved.
        report = {"moves": {"committed": 0, "unrequested": 0}} | report

        def read_field(path: str) -> float:
            group, field = path.split(".")
            if group == "tenants":
                return max(float(tenant[field]) for tenant in report[group]
                           if tenant["name"].startswith(self.tenant_prefix))
            return float(report[group][field])

        value = read_field(self.field)
        if self.control is not None:
            value = self.compare_values(value, read_field(self.control))
        return value * self.scale


@dataclasses.dataclass(frozen=True)
class EventScenario:
    figures: list[ReportFigure]
    # The runs, and the moves or faults of each, without --full. None keeps the file's events.
    quick_run_count: int = 1
    quick_repeat_count: int | None = None
    # It also runs with one crash, once for each of run.CONTROLLER_VARIANTS.
    has_controller_variants: bool = False
    # It also runs with this many copies of its first tenant, without targets.
    larger_tenant_count: int | None = None


# By field: its group in the report, its label, and the factor that converts to the label's unit.
FIELDS = {
    "move_max_median": ("excess_us", "Median move's worst excess delay, ms", 1e-3),
    "control_max_median": ("excess_us", "Its control, ms", 1e-3),
    "move_max": ("excess_us", "Worst move's excess delay, ms", 1e-3),
    "update_max": ("excess_us", "Worst update's excess delay, a failover included, ms", 1e-3),
    "one_way_p99_us": ("steady", "Steady one-way p99, ms", 1e-3),
    "one_way_p50_us": ("steady", "Steady one-way median, ms", 1e-3),
    "worst_delay_ms": ("packets", "Worst one-way delay, ms", 1),
    "median_delay_ms": ("packets", "Median one-way delay, ms", 1),
    "lost": ("packets", "Lost packets", 1),
    "cross_tenant": ("packets", "Packets in another tenant's slice", 1),
    "median_duration_s": ("moves", "Duration of a move, s", 1),
    "max_duration_s": ("moves", "Longest move, split or merge, s", 1),
    "elections": ("moves", "Elections", 1),
    "splits": ("moves", "Committed splits", 1),
    "merges": ("moves", "Committed merges", 1),
    "wall_time_s": ("moves", "Duration of all moves, s", 1),
    "committed": ("moves", "Committed moves", 1),
    "unfinished": ("moves", "Unfinished moves", 1),
    "unrequested": ("moves", "Unrequested moves", 1),
    "outage_median_ms": ("faults", "Median outage after a primary's loss, ms", 1),
    "outage_max_ms": ("faults", "Longest outage, ms", 1),
    "backup_outage_max_ms": ("faults", "Longest wait after a backup's loss, ms", 1),
    "other_lane_lost": ("faults", "Lost packets of the other lanes' flows", 1),
    "other_lane_worst_delay_ms": ("faults", "Worst delay of the other lanes' flows, ms", 1),
    "killed_lane_outage_ms": ("faults", "Outage of a killed lane's flows, ms", 1),
    "silent_lane_outage_ms": ("faults", "Outage of a silently lost lane's flows, ms", 1),
    "reprotection_max_s": ("faults", "Protected again after, s", 1),
    "safe_to_stop_s": ("placement", "Safe to stop after, s", 1),
    "creation_s": ("placement", "Creation of all slices, s", 1),
    "final_shards": ("placement", "Shards at the end", 1),
    "displaced_endpoints": ("placement", "Endpoints that have not returned", 1),
    "switches_after": ("placement", "Switches in use", 1),
}


def list_figures(**maximums: float | None) -> list[ReportFigure]:
    """Each keyword is a key of FIELDS. A value of None reports the figure without a target."""
    figures = []
    for field, maximum in maximums.items():
        group, label, scale = FIELDS[field]
        figures.append(ReportFigure(Figure(label, maximum), f"{group}.{field}", scale=scale))
    return figures


def make_median_move_figure(max_increase_ms: float) -> ReportFigure:
    return ReportFigure(Figure("Median move above its control, ms", max_increase_ms),
                        "excess_us.move_max_median", "excess_us.control_max_median")


def make_worst_move_figure(max_increase_ms: float) -> ReportFigure:
    return ReportFigure(Figure("Worst move above the control's worst, ms", max_increase_ms),
                        "excess_us.move_max", "excess_us.control_max")


def make_bystander_figure(max_increase_ms: float) -> ReportFigure:
    return ReportFigure(Figure("Bystanders' p99 above the control's, ms", max_increase_ms),
                        "excess_us.bystander_worst_second_p99",
                        "excess_us.control_bystander_worst_second_p99")


MEDIAN_MOVE_FIGURES = list_figures(move_max_median=None, control_max_median=None)
TABLE_SIZE_FIGURES = [*MEDIAN_MOVE_FIGURES, ReportFigure(
    Figure("Median move above both 0.5 and its control, ms", 0), "excess_us.move_max_median",
    "excess_us.control_max_median",
    compare_values=lambda move_us, control_us: move_us - max(control_us, 500))]
MOVE_SCENARIOS = {
    "hot-firewall": EventScenario([
        *MEDIAN_MOVE_FIGURES, make_median_move_figure(0.2), make_worst_move_figure(2),
        make_bystander_figure(0.5),
        *list_figures(one_way_p99_us=1, one_way_p50_us=None, median_duration_s=1)], 3, 20),
    "move-10k": EventScenario(TABLE_SIZE_FIGURES, 3, 5),
    "move-10m": EventScenario(TABLE_SIZE_FIGURES, 1, 4),
    "wan-move": EventScenario(
        list_figures(move_max_median=None, control_max_median=None, move_max=23), 1, 10),
    "wan-copy": EventScenario([make_bystander_figure(2)], 2, 2),
    "move-with-backlog": EventScenario(list_figures(worst_delay_ms=1300)),
    "repeated-moves-with-backlog": EventScenario(list_figures(worst_delay_ms=1300)),
    "move-to-unreachable-target": EventScenario(list_figures(committed=0, worst_delay_ms=50)),
}
LOAD_SCENARIOS = {
    "peak-drain": EventScenario([
        make_worst_move_figure(3),
        *list_figures(worst_delay_ms=15, elections=0, safe_to_stop_s=1.5, one_way_p99_us=3),
        ReportFigure(Figure("Thousand packets per second of all cores"),
                     "steady.packets_per_total_core_s")]),
    "site-capacity": EventScenario(list_figures(one_way_p99_us=10)),
    "nat-overload": EventScenario([
        ReportFigure(Figure("Committed moves", at_least=4), "moves.committed", scale=1),
        *list_figures(elections=0),
        ReportFigure(Figure("Worst delay of a bystander, ms", 50), "tenants.worst_delay_ms",
                     scale=1, tenant_prefix="bystander")]),
    "drain": EventScenario([make_worst_move_figure(3), *list_figures(safe_to_stop_s=1)]),
    **{name: EventScenario([make_worst_move_figure(3), *list_figures(safe_to_stop_s=None)])
       for name in ("drain-large-tenants", "drain-small-tenants", "drain-service-chains")},
    "rule-update": EventScenario(list_figures(move_max=5, update_max=None, outage_max_ms=None)),
    "wan-drain": EventScenario(list_figures(move_max=12, safe_to_stop_s=3.5)),
    "site-evacuation": EventScenario(list_figures(safe_to_stop_s=10, displaced_endpoints=0)),
    **{name: EventScenario(list_figures(one_way_p50_us=None, one_way_p99_us=None))
       for name in ("remote-replica", "remote-replica-control")},
    "wan-copy-jitter": EventScenario(list_figures(median_duration_s=1.5)),
    "controller-partition": EventScenario(list_figures(unrequested=0, median_delay_ms=3)),
    "nearest-backups": EventScenario(list_figures(median_delay_ms=10, worst_delay_ms=50)),
    "gateway-drain": EventScenario(list_figures(worst_delay_ms=25)),
    "lane-drain": EventScenario(list_figures(worst_delay_ms=25)),
    "thin-slices": EventScenario(list_figures(one_way_p99_us=5)),
}
SHARD_SCENARIOS = {
    "split-merge": EventScenario([
        *MEDIAN_MOVE_FIGURES, make_median_move_figure(1), make_worst_move_figure(8),
        *list_figures(max_duration_s=5)]),
    "split-faults": EventScenario(list_figures(unfinished=0, splits=None, merges=None)),
    "hot-tenant": EventScenario([
        ReportFigure(Figure("Most shards", at_least=3), "placement.max_shards", scale=1),
        *list_figures(final_shards=1, worst_delay_ms=50)]),
}
FAILOVER_SCENARIOS = {
    "failover": EventScenario(list_figures(
        outage_median_ms=20, outage_max_ms=50, backup_outage_max_ms=None, lost=0), 2, 10,
        has_controller_variants=True),
    "peak-crash": EventScenario(list_figures(outage_max_ms=40), has_controller_variants=True),
    "crash-300-primaries": EventScenario(list_figures(outage_max_ms=50, reprotection_max_s=5),
                                         has_controller_variants=True),
    "rack-loss": EventScenario(list_figures(outage_max_ms=100)),
    "wan-path-cut": EventScenario(list_figures(worst_delay_ms=300)),
    "isolated-site": EventScenario(list_figures(worst_delay_ms=50)),
    "deposed-primary": EventScenario(list_figures(worst_delay_ms=150)),
    "lossy-primary": EventScenario(list_figures(worst_delay_ms=500)),
    "pause-with-backlog": EventScenario(list_figures(worst_delay_ms=1400)),
    "gateway-crash": EventScenario(list_figures(outage_max_ms=450, lost=None)),
    "lane-crash": EventScenario(list_figures(
        other_lane_lost=0, other_lane_worst_delay_ms=25, killed_lane_outage_ms=50,
        silent_lane_outage_ms=450, lost=None)),
}
LONG_SCENARIOS = {
    "move-storm": EventScenario([
        *list_figures(unfinished=0, committed=None),
        ReportFigure(Figure("Uncancelled moves that commit, %", at_least=99), "moves.committed",
                     "moves.aborted", 100,
                     lambda committed, aborted: committed / max(committed + aborted, 1))]),
    "isolation": EventScenario(list_figures(cross_tenant=0, lost=0)),
    "split-brain": EventScenario(list_figures(lost=0, outage_max_ms=None)),
    "daily-cycle": EventScenario(list_figures(reprotection_max_s=5, worst_delay_ms=60)),
    "many-slices": EventScenario(list_figures(creation_s=20, safe_to_stop_s=5),
                                 larger_tenant_count=4000),
    "nightly": EventScenario([
        *list_figures(move_max=100, wall_time_s=30, switches_after=None),
        ReportFigure(Figure("Switches in use over their lower bound", 1.05),
                     "placement.switches_after", "placement.lower_bound", 1, operator.truediv)]),
}
EVENT_SCENARIOS = (MOVE_SCENARIOS | LOAD_SCENARIOS | SHARD_SCENARIOS | FAILOVER_SCENARIOS
                   | LONG_SCENARIOS)
