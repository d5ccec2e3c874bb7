"""Revocations by the former authority, between the last two steps of its replacement."""

import subprocess

import pytest

from security_support import run_program
from test_certificate_copies import run_pki


@pytest.fixture(autouse=True)
def renew_certificates(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    run_pki("init", "old")
    run_pki("init", "new")
    run_pki("issue", "controller", "c1", "c1", "--ca", "old")
    run_pki("issue", "operator", "bob", "bob", "--ca", "old")
    run_pki("trust", "c1", "bob", "--ca", "old", "--ca", "new")
    run_pki("renew", "c1", "bob", "--ca", "new", "--previous-ca", "old")


def assert_operator_is_revoked():
    serial = subprocess.check_output(["openssl", "x509", "-noout", "-serial", "-in", "bob/tls.crt"])
    assert serial.strip().partition(b"=")[2] in subprocess.check_output(
        ["openssl", "crl", "-noout", "-text", "-inform", "DER", "-in", "c1/client-ca.crl"])


def test_revocation_reaches_the_new_authority():
    run_pki("renew", "bob", "--ca", "new")
    run_pki("revoke", "operator", "bob", "--ca", "old")
    run_pki("trust", "c1", "--ca", "new")
    assert_operator_is_revoked()


def test_revocation_follows_a_return_to_the_former_authority():
    run_pki("renew", "c1", "bob", "--ca", "old", "--previous-ca", "new")
    run_pki("revoke", "operator", "bob", "--ca", "new")
    run_pki("trust", "c1", "--ca", "old")
    assert_operator_is_revoked()


def test_revocation_fails_without_the_directory_of_the_new_authority(tmp_path):
    (tmp_path / "new").rename("moved")
    result = run_program("zinnia", "pki", "revoke", "operator", "bob", "--ca", "old")
    assert result.returncode != 0 and "its renewal is not" in result.stderr


def test_tls_directories_are_written_without_reading_the_issued_certificates(tmp_path):
    (tmp_path / "new/issued/invalid.crt").write_text("not a certificate")
    run_pki("issue", "switch", "s1", "s1", "--ca", "new")
    run_pki("trust", "c1", "s1", "--ca", "new")
