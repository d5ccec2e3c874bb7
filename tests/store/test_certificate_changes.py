"""Changed files in a TLS directory take effect only if they are valid, and the status says when."""

import glob
import shutil
import subprocess

import pytest

from controller_group import NAMES, PROGRAMS
from harness import wait_until
from tls_group import start_tls_group


@pytest.fixture(name="group")
def start_group(tmp_path):
    with start_tls_group(tmp_path) as group:
        wait_until(lambda: not get_problems(group), "no problems")
        yield group
    shutil.rmtree(tmp_path)


def get_problems(group):
    return "\n".join(group.call_api("c1", "status")["problems"])


def list_directories(group):
    return [group.get_tls_directory(name) for name in (*NAMES, "admin")]


def trust_new_authority(group):
    subprocess.run([PROGRAMS / "zinnia", "pki", "init", group.directory / "new-ca"], check=True)
    group.run_pki("trust", *list_directories(group), "--ca", group.directory / "new-ca")


def test_status_has_a_problem_until_every_member_has_loaded_a_new_authority(group):
    trust_new_authority(group)
    wait_until(lambda: not get_problems(group), "no problems")
    for name in NAMES:
        assert "retrying" in group.read_log(name).partition("voting in generation")[2]


def test_a_pending_change_of_trust_stays_listed_without_a_leader(group):
    group.stop_controllers("c3")
    subprocess.run([PROGRAMS / "zinnia", "pki", "init", group.directory / "new-ca"], check=True)
    group.run_pki("trust", group.get_tls_directory("c2"), "--ca", group.directory / "new-ca")
    wait_until(lambda: "c2 has not loaded" in get_problems(group), "the problem of c2")
    log_size = len(group.read_log("c1"))
    group.stop_controllers("c2")
    wait_until(lambda: "no quorum" in group.read_log("c1")[log_size:], "the loss of the quorum")
    assert "c2 has not loaded" in get_problems(group)


def test_store_recovers_from_a_renewal_before_the_members_have_loaded_its_authority(group):
    trust_new_authority(group)
    subprocess.run([PROGRAMS / "zinnia", "pki", "renew", *list_directories(group),
                    "--ca", group.directory / "new-ca", "--previous-ca", group.directory / "ca"],
                   check=True)
    for name in NAMES:
        wait_until(lambda: group.is_served("c1", (name, "client")), f"the new trust of {name}")
    for name in NAMES:
        assert group.call_api(name, "settings")


def test_etcd_keeps_its_certificate_while_the_file_is_truncated(group):
    path = group.get_tls_directory("c1") / "tls.crt"
    path.write_bytes(path.read_bytes()[:300])
    assert "uses the former contents" in get_problems(group)
    assert group.is_served("c2", ("c1", "peer"))
    assert group.is_served("c2", ("c1", "client"))


def test_controller_keeps_its_certificate_if_the_new_one_has_expired(group):
    (library,) = glob.glob("/usr/lib/*/faketime/libfaketimeMT.so.1")
    group.run_pki("renew", group.get_tls_directory("c1"), "--days", "1", environment={
        "LD_PRELOAD": library, "FAKETIME": "-3d", "ASAN_OPTIONS": "verify_asan_link_order=0"})
    assert group.is_served("c2", ("c1", "peer"))
    assert "tls.crt has expired" in get_problems(group)


def test_status_lists_a_certificate_that_only_another_controller_has_seen(group):
    group.run_pki("issue", "tenant", "acme", group.get_tls_directory("acme"), "--days", "5")
    group.is_served("acme", ("c2", "api"))
    wait_until(lambda: "the certificate of tenant acme expires" in get_problems(group), "a warning")
