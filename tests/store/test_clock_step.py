"""A running controller follows a step of its wall clock."""

import os
import shutil
import time

from controller_group import build_faketime_preload
from tls_group import start_tls_group


def test_timestamps_follow_a_clock_step(tmp_path):
    library = build_faketime_preload(tmp_path)
    offset_path = tmp_path / "offset"
    offset_path.write_text("+2h\n")
    (tmp_path / "corrected").write_text("+0\n")
    with start_tls_group(tmp_path) as group:
        group.stop_controllers("c1")
        group.start_controller("c1", ["--tls-directory", group.get_tls_directory("c1")], {
            **os.environ, "LD_PRELOAD": library, "FAKETIME_TIMESTAMP_FILE": str(offset_path),
            "FAKETIME_NO_CACHE": "1", "FAKETIME_DONT_FAKE_MONOTONIC": "1",
            "FAKETIME_FORCE_MONOTONIC_FIX": "0", "ASAN_OPTIONS": "verify_asan_link_order=0"})
        request = {"configure": {}}
        assert group.call_api("c1", "operations", request)["created_at_s"] > time.time() + 3600
        (tmp_path / "corrected").rename(offset_path)
        assert group.call_api("c1", "operations", request)["created_at_s"] < time.time() + 3600
    shutil.rmtree(tmp_path)
