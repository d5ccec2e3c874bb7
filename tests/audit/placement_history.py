"""Where the API's answers showed one tenant's vswitches over time."""
import bisect
import math

from layout import Tenant

# Covers the clock offsets, and the restart of a move after a failed attempt.
LOCATION_TOLERANCE_S = 0.5
# A controller records a takeover at most this long after the fault has ended.
TAKEOVER_RECORD_TIMEOUT_S = 3


def list_moves(calls: list[dict]) -> list[dict]:
    """The last view of each move."""
    return list({move["id"]: move for call in sorted(calls, key=lambda call: call["start"])
                 for move in call["reply"].get("moves", [])}.values())


class PlacementHistory:
    def __init__(self, tenant: Tenant, calls: list[dict]):
        self._gateways = set(tenant.list_all_gateways())
        self._moves = [move for move in list_moves(calls)
                       if move["slice"] == tenant.name and move["started_at_s"]]
        # (start, end, slice view) of each read, in order of completion.
        self._reads = sorted(((call["start"], call["end"], view) for call in calls
                              for view in call["reply"].get("slices", [])
                              if view["name"] == tenant.name), key=lambda read: read[1])
        self._read_ends = [read[1] for read in self._reads]
        self._moves_by_range: dict[tuple[int, int], list[dict]] = {}

    def _select_answers(self, start: float, end: float) -> tuple[list[dict], list[dict]]:
        """Returns the vswitch views of the reads that enclose the interval, and their moves."""
        first = bisect.bisect_left(self._read_ends, start - LOCATION_TOLERANCE_S) - 1
        last = bisect.bisect_right(self._read_ends, end + LOCATION_TOLERANCE_S)
        while last < len(self._reads) and self._reads[last][0] < end:
            last += 1
        if (first, last) not in self._moves_by_range:
            earliest = self._reads[first][0] if first >= 0 else -math.inf
            latest = self._reads[last][1] if last < len(self._reads) else math.inf
            self._moves_by_range[first, last] = [
                move for move in self._moves if move["started_at_s"] <= latest
                and earliest <= (move["finished_at_s"] or math.inf)]
        return ([view for read in self._reads[max(first, 0):last + 1]
                 for view in read[2]["vswitches"]],
                self._moves_by_range[first, last])

    def has_takeover(self, side: int, start: float, end: float) -> bool:
        """Whether the attachment's takeover count rose between the reads around the interval."""
        reads = [(read_start, read_end, int(view["attachments"][side][1]))
                 for read_start, read_end, view in self._reads]
        before = max((count for _, read_end, count in reads if read_end < start), default=0)
        after = min((count for read_start, _, count in reads
                     if read_start > end + TAKEOVER_RECORD_TIMEOUT_S), default=0)
        return after > before

    def find_switches(self, start: float, end: float) -> set[str]:
        """Returns the gateways, and every replica of the interval, learners included."""
        views, moves = self._select_answers(start, end)
        return self._gateways.union(
            *((view["primary"], *view["backups"]) for view in views),
            *((move["source"], move["target"], *move["backups"]) for move in moves))
