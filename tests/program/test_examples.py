"""`zinnia program test` on the examples, whose outputs equal those of Linux where it runs them."""

import ctypes
import json
import pathlib
import socket
import struct
import subprocess
from typing import Any

import pytest
from scapy.contrib.gtp import GTP_U_Header, GTPPDUSessionContainer
from scapy.layers.inet import IP, TCP, UDP
from scapy.layers.inet6 import IPv6
from scapy.layers.l2 import Ether
from scapy.utils import rdpcap, wrpcap

from harness import serialize_frame
from program_support import EXAMPLE_DIRECTORY, PROGRAM_DIRECTORY, run_zinnia

XDP_PASS = 2


def run_offline(path: pathlib.Path, directory: pathlib.Path,
                **inputs: list[Any]) -> tuple[dict[str, Any], dict[str, list[bytes]]]:
    """Each input is a packet, or a pair of a time and a packet. Returns the report and outputs."""
    arguments: list[Any] = []
    for port, packets in inputs.items():
        frames = []
        for item in packets:
            time_s, packet = item if isinstance(item, tuple) else (0, item)
            frames.append(Ether(serialize_frame(packet)))
            frames[-1].time = time_s
        wrpcap(str(directory / f"{port}.pcap"), frames)
        arguments += [f"--{port}", directory / f"{port}.pcap"]
    for port in ("inside", "outside"):
        arguments += [f"--write-{port}", directory / f"{port}-output.pcap"]
    report = json.loads(run_zinnia("program", "test", path, "-o", "json", *arguments).stdout)
    return report, {port: list(map(bytes, rdpcap(str(directory / f"{port}-output.pcap"))))
                    for port in ("inside", "outside")}


class TestRunOptions(ctypes.Structure):
    """The beginning of libbpf's bpf_test_run_opts."""

    __test__ = False
    _fields_ = [("size", ctypes.c_size_t), ("input", ctypes.c_char_p), ("output", ctypes.c_void_p),
                ("input_size", ctypes.c_uint32), ("output_size", ctypes.c_uint32),
                ("contexts", ctypes.c_void_p * 2), ("context_sizes", ctypes.c_uint32 * 2),
                ("result", ctypes.c_uint32), ("repeat", ctypes.c_int)]


def run_in_kernel(source: pathlib.Path, directory: pathlib.Path, constants: bytes,
                  entries: dict[str, dict[bytes, bytes]], packets: list[Any],
                  port: int) -> list[bytes]:
    """Returns the frames that BPF_PROG_TEST_RUN passes. No device is involved."""
    # A test run arrives on the loopback device, whose index is 1.
    wrapper = directory / "kernel.c"
    wrapper.write_text(f'#include <zinnia.h>\n#undef ZINNIA_INSIDE\n#define ZINNIA_INSIDE {port}\n'
                       f'#include "{source}"\n')
    run_zinnia("program", "build", wrapper, "--object", directory / "kernel.o")
    libbpf = ctypes.CDLL("libbpf.so.1")
    for name in ("open_file", "find_map_by_name", "next_program"):
        getattr(libbpf, f"bpf_object__{name}").restype = ctypes.c_void_p
    program = ctypes.c_void_p(libbpf.bpf_object__open_file(bytes(directory / "kernel.o"), None))

    def find_map(name: str) -> ctypes.c_void_p:
        return ctypes.c_void_p(libbpf.bpf_object__find_map_by_name(program, name.encode()))

    assert libbpf.bpf_map__set_initial_value(find_map(".rodata"), constants, len(constants)) == 0
    if (error := libbpf.bpf_object__load(program)) in (-1, -38):
        pytest.skip("this process may not call bpf()")
    assert error == 0
    for name, items in entries.items():
        for key, value in items.items():
            assert libbpf.bpf_map_update_elem(libbpf.bpf_map__fd(find_map(name)), key, value,
                                              ctypes.c_uint64(0)) == 0
    descriptor = libbpf.bpf_program__fd(
        ctypes.c_void_p(libbpf.bpf_object__next_program(program, None)))
    outputs = []
    for frame in map(serialize_frame, packets):
        buffer = ctypes.create_string_buffer(4096)
        options = TestRunOptions(ctypes.sizeof(TestRunOptions), frame, ctypes.addressof(buffer),
                                 len(frame), len(buffer))
        assert libbpf.bpf_prog_test_run_opts(descriptor, ctypes.byref(options)) == 0
        if options.result == XDP_PASS:
            outputs.append(buffer.raw[:options.output_size])
    libbpf.bpf_object__close(program)
    return outputs


def make_tunnel(teid: int, **fields: Any) -> Any:
    return IP(src="10.0.0.2", dst="10.0.1.1") / UDP(sport=2152, dport=2152) / GTP_U_Header(
        teid=teid, gtp_type=255, **fields)


REQUEST = IP(src="10.45.0.2", dst="192.0.2.1") / UDP(sport=1000, dport=7) / bytes(range(100))
UPLINK = [make_tunnel(1001) / REQUEST, make_tunnel(1002) / REQUEST,
          make_tunnel(1001, S=1) / REQUEST, make_tunnel(1001),
          make_tunnel(1001, E=1, next_ex=0x85) / GTPPDUSessionContainer(type=1, QFI=9) / REQUEST,
          IP(src="10.0.0.2", dst="192.0.2.1") / UDP(sport=1000, dport=7)]
DOWNLINK = [IP(src="192.0.2.1", dst=f"10.45.0.{host}") / UDP(sport=7, dport=1000) / bytes(size)
            for host, size in ((2, 0), (2, 1400), (3, 77), (4, 10))]
QUERIES = [header / UDP(sport=1000, dport=port) / bytes(20) for _ in range(30)
           for header, port in ((IP(src="192.0.2.1", dst="10.0.0.2"), 53),
                                (IP(src="192.0.2.1", dst="10.0.0.2"), 54),
                                (IPv6(src="fd00::1", dst="fd01::2"), 53),
                                (IPv6(src="fd00::2", dst="fd01::2"), 53))]


def test_tshark_decodes_the_tunnels_and_agrees_with_the_counters(tmp_path: pathlib.Path) -> None:
    report, outputs = run_offline(EXAMPLE_DIRECTORY / "gtp_u.yaml", tmp_path, inside=UPLINK,
                                  outside=DOWNLINK)
    assert outputs["outside"] == list(map(serialize_frame, [REQUEST] * 3 + UPLINK[-1:]))
    assert subprocess.check_output(
        ["tshark", "-r", tmp_path / "inside-output.pcap", "-o", "ip.check_checksum:TRUE", "-Y",
         "gtp", "-T", "fields", "-e", "gtp.teid", "-e", "gtp.length", "-e", "ip.checksum.status"],
        text=True).split() == "0x000007d1 28 1,1 0x000007d1 1428 1,1 0x000007d2 105 1,1".split()
    assert {entry["key"]: entry["value"] for entry in report["entries"]} == {
        "10.45.0.2": "uplink_packets=3 uplink_bytes=384 downlink_packets=2 downlink_bytes=1456",
        "10.45.0.3": "uplink_packets=0 uplink_bytes=0 downlink_packets=1 downlink_bytes=105"}


def test_gtp_u_has_the_outputs_of_linux(tmp_path: pathlib.Path) -> None:
    _, outputs = run_offline(EXAMPLE_DIRECTORY / "gtp_u.yaml", tmp_path, inside=UPLINK,
                             outside=DOWNLINK)
    sessions = {socket.inet_aton(f"10.45.0.{host}"):
                struct.pack("<II4s", 999 + host, 1999 + host, socket.inet_aton("10.0.0.2"))
                for host in (2, 3)}
    for packets, port, output_port in ((UPLINK, 1, "outside"), (DOWNLINK, 2, "inside")):
        assert outputs[output_port] == run_in_kernel(
            EXAMPLE_DIRECTORY / "gtp_u.c", tmp_path, socket.inet_aton("10.0.1.1"),
            {"sessions": sessions}, packets, port)


def test_the_dns_limit_has_the_outputs_of_linux(tmp_path: pathlib.Path) -> None:
    _, outputs = run_offline(EXAMPLE_DIRECTORY / "dns_rate_limit.c", tmp_path, outside=QUERIES)
    assert len(outputs["inside"]) == 20 + 30 + 20
    # At this rate, the time between two test runs earns no query.
    frames = list(map(serialize_frame, QUERIES))
    assert outputs["inside"] == run_in_kernel(EXAMPLE_DIRECTORY / "dns_rate_limit.c", tmp_path,
                                              struct.pack("<II", 1, 20), {}, frames, 2)


def test_the_dns_limit_follows_the_times_of_the_capture(tmp_path: pathlib.Path) -> None:
    frame = serialize_frame(QUERIES[0])
    report, _ = run_offline(EXAMPLE_DIRECTORY / "dns_rate_limit.yaml", tmp_path,
                            outside=[(index / 250, frame) for index in range(501)])
    assert report["counters"]["queries.passed"] == str(20 + 2 * 100)
    assert report["drops"] == {"policy": "281"}


def test_the_syn_proxy_keeps_state_only_for_a_returned_cookie(tmp_path: pathlib.Path) -> None:
    path = EXAMPLE_DIRECTORY / "syn_proxy.yaml"
    client = IP(src="192.0.2.1", dst="10.0.0.2")
    report, outputs = run_offline(path, tmp_path, outside=[
        client / TCP(sport=1000, seq=7, options=[("MSS", 1300)])])
    assert [entry["table"] for entry in report["entries"]] == ["handshakes"]
    cookie = Ether(outputs["outside"][0]).seq
    # The key of an offline run is constant. A cookie expires after two periods.
    for time_s, ack, expected_count in ((1, cookie + 1, 1), (1, cookie + 5, 0),
                                        (140, cookie + 1, 0)):
        _, outputs = run_offline(path, tmp_path, outside=[
            client / UDP(), (time_s, client / TCP(sport=1000, seq=8, ack=ack, flags="A"))])
        assert [(syn.seq, syn[TCP].flags, syn[TCP].options)
                for syn in map(Ether, outputs["inside"][1:])] == [
                    (7, "S", [("MSS", 1200)])] * expected_count


def test_the_commands_name_their_errors(tmp_path: pathlib.Path) -> None:
    (tmp_path / "broken.c").write_text("int main( {")
    (tmp_path / "slice.yaml").write_text(
        (EXAMPLE_DIRECTORY / "gtp_u.yaml").read_text().replace("gtp_u.c", "missing.o"))
    wrpcap(str(tmp_path / "short.pcap"), [Ether(serialize_frame(REQUEST))])
    (tmp_path / "short.pcap").write_bytes((tmp_path / "short.pcap").read_bytes()[:-1])
    for arguments, message in (
            (["program", "build", tmp_path / "broken.c"], "broken.c:1:11: error: expected"),
            (["program", "build", PROGRAM_DIRECTORY / "unsupported.c", "--function", "read_route"],
             "unsupported.c:17: helper bpf_fib_lookup is unsupported"),
            (["validate", "-f", tmp_path / "slice.yaml"],
             "slice.yaml:15: vswitches[0].functions[0].program.file: cannot read"),
            (["program", "test", PROGRAM_DIRECTORY / "counter.c"], "--inside or --outside"),
            (["program", "test", PROGRAM_DIRECTORY / "counter.c", "--inside",
              tmp_path / "short.pcap"], "truncated")):
        result = run_zinnia(*arguments, check=False)
        assert result.returncode != 0 and message in result.stderr, result.stderr
