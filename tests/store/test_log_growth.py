"""etcd's memory depends on the current keys, not on the number of their updates."""

import re
import shutil

from controller_group import NAMES, ControllerGroup
from known_bugs import check_promise, mark_known_bug

VALUE_SIZE = 4 << 20
UPDATE_COUNT = 16


@mark_known_bug("RST-23")
def test_compaction_frees_the_former_values_of_a_large_record(tmp_path):
    with ControllerGroup(tmp_path) as group:
        group.start_controllers(*NAMES)
        group.wait_for_voters()
        for _ in range(UPDATE_COUNT):
            group.write_value("c1", "test/large", "x" * VALUE_SIZE)
        revision = group.call_etcd("c2", "kv/range", key="AA==")["header"]["revision"]
        group.send_request("c2", "client", "/v3/kv/compaction", {"revision": revision})
        metrics = group.send_request("c2", "client", "/metrics")
    shutil.rmtree(tmp_path)
    # Go starts the next collection at twice the heap that survived the last one.
    next_collection_bytes = float(re.search(r"^go_memstats_next_gc_bytes (\S+)", metrics, re.M)[1])
    check_promise(next_collection_bytes < UPDATE_COUNT * VALUE_SIZE,
                  f"etcd keeps a heap of {next_collection_bytes / 2} bytes")
