"""Provides a browser, and makes the process groups of tests/store importable."""

import os
import pathlib
import shutil
import subprocess
import sys

import pytest
from selenium import webdriver
from selenium.webdriver.chrome.service import Service

sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1] / "store"))


def install_certificate(cluster, home):
    """Imports the CA and a read-only certificate into Chromium's database under `home`."""
    database = home / ".pki" / "nssdb"
    database.mkdir(parents=True)
    (home / "password").write_text("test password\n")
    directory = cluster.issue_certificate("read-only", "browser")
    program = f"{os.environ['ZINNIA_BINARY_DIRECTORY']}/zinnia"
    for arguments in (
            [program, "pki", "export", directory, "browser.p12", "--password-file", "password"],
            ["certutil", "-d", database, "-N", "--empty-password"],
            ["certutil", "-d", database, "-A", "-n", "ca", "-t", "C,,", "-i", directory / "ca.crt"],
            ["pk12util", "-d", database, "-i", "browser.p12", "-w", "password"]):
        subprocess.run(arguments, cwd=home, check=True)


@pytest.fixture(name="browser")
def start_browser(cluster, tmp_path):
    install_certificate(cluster, tmp_path)
    options = webdriver.ChromeOptions()
    # Stands in for the user's choice in the certificate dialog.
    options.add_experimental_option("prefs", {
        "profile.content_settings.exceptions.auto_select_certificate": {
            f"{cluster.url},*": {"setting": {"filters": [{}]}}}})
    options.binary_location = shutil.which("chromium")
    for flag in ("headless", "disable-gpu", "disable-quic", "no-first-run", "no-proxy-server",
                 "disable-background-networking", "disable-component-update", "disable-sync",
                 *(["no-sandbox"] if os.geteuid() == 0 else [])):
        options.add_argument(f"--{flag}")
    options.set_capability("goog:loggingPrefs", {"browser": "SEVERE"})
    service = Service(shutil.which("chromedriver"), env={**os.environ, "HOME": str(tmp_path)})
    with webdriver.Chrome(service=service, options=options) as driver:
        yield driver
