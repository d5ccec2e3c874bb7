"""etcd's memory depends on the current keys, not on the number of their updates."""

import re
import shutil

from controller_group import NAMES, ControllerGroup
from harness import wait_until

VALUE_SIZE = 4 << 20
UPDATE_COUNT = 16


def test_compaction_frees_the_former_values_of_a_large_record(tmp_path):
    with ControllerGroup(tmp_path) as group:
        group.start_controllers(*NAMES)
        group.wait_for_voters()
        for _ in range(UPDATE_COUNT):
            group.write_value("c1", "test/large", "x" * VALUE_SIZE)
        revision = group.call_etcd("c2", "kv/range", key="AA==")["header"]["revision"]
        group.send_request("c2", "client", "/v3/kv/compaction", {"revision": revision})

        def read_next_collection_bytes():
            """Twice the heap that survived Go's last collection. Each read allocates, and so
            brings the next collection closer."""
            for _ in range(20):
                metrics = group.send_request("c2", "client", "/metrics")
            return float(re.search(r"^go_memstats_next_gc_bytes (\S+)", metrics, re.M)[1])

        wait_until(lambda: read_next_collection_bytes() < UPDATE_COUNT * VALUE_SIZE,
                   "a heap of less than half the written bytes")
    shutil.rmtree(tmp_path)
