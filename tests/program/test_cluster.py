"""A tenant's program on real processes, through moves, failovers, updates and splits."""

import collections
import contextlib
import json
import threading
import time
import urllib.request
from collections.abc import Iterator
from typing import Any

import pytest

from harness import wait_until
from program_support import LIMITS, build_module, make_counted_frame, read_words, run_zinnia

SOURCE_COUNT = 100
MAX_ROUND_COUNT = 20000


def make_counter(file_name: str = "counter.c", **settings: Any) -> dict[str, Any]:
    return {"program": {"module": build_module(file_name),
                        "tables": [{"name": "sources", "value_capacity": 32}], **settings}}


class CountedTraffic:
    """Sends rounds of one packet from each source, and checks what counter.c writes into them."""

    def __init__(self, tenant: Any) -> None:
        self.tenant = tenant
        self.round_count = 0
        self.words_by_source: dict[bytes, list[tuple[int, ...]]] = collections.defaultdict(list)

    def send_round(self) -> None:
        self.tenant.lan.send_packets(*map(make_counted_frame, range(SOURCE_COUNT)))
        for _ in range(SOURCE_COUNT):
            frame = self.tenant.wan.receive_frame()
            self.words_by_source[frame[26:30]].append(read_words(frame))
        self.round_count += 1

    @contextlib.contextmanager
    def send_meanwhile(self) -> Iterator[None]:
        is_finished = threading.Event()

        def send_rounds() -> None:
            while not is_finished.wait(0.005) and self.round_count < MAX_ROUND_COUNT:
                self.send_round()

        start_time = time.monotonic()
        self.send_round()
        thread = threading.Thread(target=send_rounds)
        thread.start()
        try:
            yield
        finally:
            is_finished.set()
            thread.join()
        self.send_round()
        for words in self.words_by_source.values():
            numbers, gaps_ns, macs, versions = zip(*words)
            assert numbers == tuple(range(1, self.round_count + 1))
            # A time that decreases, or is from another shard's clock, gives a large gap.
            assert sum(gaps_ns[1:]) <= (time.monotonic() - start_time + 0.1) * 1e9
            assert len(set(macs)) == 1
            assert list(versions) == sorted(versions)
        counters = self.tenant.get_counters("program")
        assert counters["totals.packets"] == self.round_count * SOURCE_COUNT
        assert counters["flow_count"] == SOURCE_COUNT
        assert not self.tenant.get_statistics()["drops"]


def replace_program(tenant: Any, function: dict[str, Any]) -> None:
    tenant.spec["vswitches"][0]["functions"] = [function]
    tenant.apply_spec()


def test_counts_are_exact_through_moves_failovers_and_100_replacements(create_slice: Any) -> None:
    tenant = create_slice(make_counter(), limits=LIMITS)
    traffic = CountedTraffic(tenant)
    with traffic.send_meanwhile():
        for version in range(2, 102):
            replace_program(tenant, make_counter(
                "counter.c" if version < 50 else "byte_counter.c",
                constants=[{"name": "version", "value": str(version)}]))
            if version % 40 == 0:
                tenant.move_vswitch()
                tenant.kill_primary()
    assert {words[-1][3] for words in traffic.words_by_source.values()} == {101}
    interpreted_count = tenant.get_counters("program")["run interpreted"]
    traffic.send_round()
    assert tenant.get_counters("program")["run interpreted"] == interpreted_count


def test_counts_are_exact_through_splits_and_merges(cluster: Any, create_slice: Any) -> None:
    tenant = create_slice(make_counter(shard_key="SHARD_KEY_INSIDE_ADDRESS"), limits=LIMITS)
    with CountedTraffic(tenant).send_meanwhile():
        tenant.spec["vswitches"][0]["sharding"] = {"min_shards": 1, "max_shards": 4,
                                                   "automatic": False}
        tenant.apply_spec()
        run_zinnia("split", tenant.spec["name"], "--shards", "3", environment=cluster.environment)
        tenant.wait_until_protected()
        replace_program(tenant, make_counter("byte_counter.c",
                                             shard_key="SHARD_KEY_INSIDE_ADDRESS"))
        tenant.kill_primary()
        run_zinnia("merge", tenant.spec["name"], "--shards", "1", environment=cluster.environment)


def test_two_programs_that_amplify_each_other_stop_no_move_and_no_other_tenant(
        create_slice: Any) -> None:
    placement = {"initial_switch": "s1", "initial_backups": ["s2", "s3"]}
    other = create_slice(limits=LIMITS, vswitches=[
        {"name": "edge", "functions": [make_counter()], **placement}])
    tenant = create_slice(
        limits={"program_cpu": 0.05, "bits_per_s": 64_000_000},
        vswitches=[{"name": name, **placement, "functions": [{"program": {
            "module": build_module("commands.c", "amplify_packet"),
            "constants": [{"name": "passing_port", "value": port}]}}]}
            for name, port in (("left", "1"), ("right", "2"))],
        links=[{"from": "lan", "to": "left.inside"}, {"from": "left.outside", "to": "right.inside"},
               {"from": "right.outside", "to": "wan"}])
    with CountedTraffic(other).send_meanwhile():
        tenant.lan.send_packets(make_counted_frame(0))
        wait_until(lambda: tenant.get_drop_count("queue_full") > 0, "a full queue")
        tenant.move_vswitch("left")
        for vswitch in tenant.spec["vswitches"]:
            vswitch["functions"] = []
        tenant.apply_spec()


def test_only_a_new_generation_discards_a_map(cluster: Any, create_slice: Any) -> None:
    tenant = create_slice(make_counter("byte_counter.c"), limits=LIMITS)
    CountedTraffic(tenant).send_round()
    with pytest.raises(RuntimeError, match="map sources changes its value.*generation: 1"):
        replace_program(tenant, make_counter())
    tenant.spec["vswitches"][0]["functions"] = [
        make_counter(tables=[{"name": "sources", "generation": 1}])]
    reply = cluster.call_api("POST", f"{tenant.path}/check", tenant.spec)
    assert reply["discarded_functions"] == ["edge/program/sources"]
    tenant.apply_spec()
    tenant.move_vswitch()
    tenant.lan.send_packets(make_counted_frame(0))
    assert read_words(tenant.wan.receive_frame())[0] == 1
    assert tenant.get_counters("program")["totals.packets"] == SOURCE_COUNT + 1


def test_only_an_operator_grants_programs(cluster: Any, create_slice: Any) -> None:
    tenant = create_slice({"meter": {}})
    context = cluster.create_ssl_context(cluster.issue_certificate("tenant", tenant.spec["name"]))
    tenant.spec["vswitches"][0]["functions"] = [make_counter()]
    with pytest.raises(RuntimeError, match="400.*needs limits.program_cpu"):
        cluster.call_api("PUT", tenant.path, tenant.spec, context)
    with pytest.raises(RuntimeError, match="403.*limits: only an operator"):
        cluster.call_api("PUT", tenant.path, {**tenant.spec, "limits": LIMITS}, context)
    tenant.spec["limits"] = LIMITS
    tenant.apply_spec()
    tenant.spec["vswitches"][0]["functions"] = [make_counter("byte_counter.c")]
    cluster.call_api("PUT", tenant.path, tenant.spec, context)
    tenant.spec["vswitches"][0]["functions"] = [{"program": {"file": "/etc/hostname"}}]
    with pytest.raises(RuntimeError, match="400.*only `zinnia` reads files"):
        cluster.call_api("PUT", tenant.path, tenant.spec, context)


def test_entries_traces_traps_and_metrics(cluster: Any, create_slice: Any) -> None:
    tenant, other = (create_slice(make_counter(), limits=LIMITS) for _ in range(2))
    name = tenant.spec["name"]
    with tenant.expect_drops("program_trap"):
        tenant.lan.send_packets(make_counted_frame(1, word_count=3), make_counted_frame(1))
    other.lan.send_packets(make_counted_frame(1))
    words, other_words = (read_words(each.wan.receive_frame()) for each in (tenant, other))
    assert words[0] == other_words[0] == 1
    assert words[2] != other_words[2], "each program has its own secret"
    assert cluster.call_api("GET", tenant.path)["spec"]["vswitches"][0]["functions"][0]["program"][
        "secret"] == []
    assert tenant.get_counters("program")["trap memory at counter.c:38"] == 1

    def run_command(*arguments: str) -> str:
        return run_zinnia(*arguments, environment=cluster.environment).stdout

    assert "read sources[10.0.0.1]: packets=1 " in run_command(
        "trace", name, "--from", "lan", "--hex", make_counted_frame(1).hex())
    entries = json.loads(run_command("program", "entries", name, "--map", "sources", "-o", "json"))
    assert [(entry["key"], entry["value"].split()[0]) for entry in entries["entries"]] == [
        ("10.0.0.1", "packets=1")]

    def has_metric() -> bool:
        with urllib.request.urlopen(f"{cluster.url}/metrics", context=cluster.ssl_context) as reply:
            return any(line.startswith(f'zinnia_program_counter_total{{slice="{name}"')
                       and line.endswith('counter="totals.packets"} 1')
                       for line in reply.read().decode().splitlines())

    wait_until(has_metric, "the program's counter as a metric")
