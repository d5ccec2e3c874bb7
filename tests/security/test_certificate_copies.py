"""A renewal leaves two valid certificates for one key."""

import shutil
import subprocess

from security_support import run_program


def run_pki(*arguments):
    result = run_program("zinnia", "pki", *arguments)
    assert result.returncode == 0, result.stderr


def test_a_renewed_copy_does_not_hide_the_expiry_of_another(cluster, tmp_path):
    directory = cluster.issue_certificate("tenant", "acme", "--days", "5")
    shutil.copytree(directory, tmp_path / "copy")
    run_pki("renew", tmp_path / "copy", "--ca", cluster.ca_directory)
    for path in (directory, tmp_path / "copy"):
        cluster.call_api("GET", "slices", ssl_context=cluster.create_ssl_context(path))
    problems = cluster.call_api("GET", "status")["problems"]
    assert sum("tenant acme expires" in problem for problem in problems) == 1


def test_a_revocation_covers_the_renewal_by_another_authority(tmp_path):
    old_ca, new_ca, controller, switch = (tmp_path / name for name in ("old", "new", "c1", "s1"))

    def read_serial():
        return subprocess.check_output(["openssl", "x509", "-noout", "-serial", "-in",
                                        switch / "tls.crt"], text=True).strip().partition("=")[2]

    def read_revocation_list():
        return subprocess.check_output(["openssl", "crl", "-noout", "-text", "-inform", "DER",
                                        "-in", controller / "client-ca.crl"], text=True)

    run_pki("init", old_ca)
    run_pki("init", new_ca)
    run_pki("issue", "controller", "c1", controller, "--ca", old_ca, "--host", "127.0.0.1")
    run_pki("issue", "switch", "s1", switch, "--ca", old_ca)
    old_serial = read_serial()
    run_pki("trust", controller, switch, "--ca", old_ca, "--ca", new_ca)
    run_pki("renew", controller, switch, "--ca", new_ca, "--previous-ca", old_ca)
    run_pki("revoke", "switch", "s1", "--ca", old_ca)
    run_pki("trust", controller, "--ca", old_ca, "--ca", new_ca)
    assert old_serial in read_revocation_list()
    assert read_serial() in read_revocation_list()
    run_pki("trust", controller, "--ca", new_ca)
    assert read_serial() in read_revocation_list()
