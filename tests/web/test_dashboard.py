"""The dashboard, in headless Chromium, against a running cluster."""

import json
import os
import re
import shutil
import subprocess

import pytest
from selenium import webdriver
from selenium.webdriver.chrome.service import Service
from selenium.webdriver.common.by import By

from harness import wait_until

MARKUP = '<img src=x onerror="document.title=1"><script>document.title=2</script> &amp; <b>x</b>'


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


def open_dashboard(browser, cluster):
    browser.get(f"{cluster.url}/")


def wait_for_text(browser, element_id, pattern):
    script = "return document.getElementById(arguments[0]).innerText"
    wait_until(lambda: re.search(pattern, browser.execute_script(script, element_id)),
               f"{pattern} in #{element_id}")


def count_elements(browser, selector):
    return browser.execute_script("return document.querySelectorAll(arguments[0]).length", selector)


def test_shows_placement_and_follows_a_move(browser, cluster, create_slice):
    create_slice({"meter": {}})
    tenant = create_slice({"meter": {}})
    name = tenant.spec["name"]
    open_dashboard(browser, cluster)
    wait_for_text(browser, "summary", r"8/8 switches[\s\S]*2/2 vswitches protected")
    browser.find_element(By.LINK_TEXT, name).click()
    wait_for_text(browser, "slice", rf"^{name}[\s\S]*protected\s+{tenant.get_vswitch()['primary']}")
    assert count_elements(browser, "#slice .node") == 3
    assert count_elements(browser, "#slice line") == 2
    assert count_elements(browser, "#sites .switch") == 8
    assert count_elements(browser, "#sites .backup") == 2

    tenant.move_vswitch()
    primary = tenant.get_vswitch()["primary"]
    wait_for_text(browser, "moves", rf"{name}/edge.* {primary}\s+committed.*\s[\d.]+ ms")
    wait_for_text(browser, "operations", r"move\s+succeeded")
    wait_for_text(browser, "slice", rf"protected\s+{primary}")
    resources = browser.execute_script(
        "return performance.getEntriesByType('resource').map(entry => entry.name)")
    assert resources and all(url.startswith(f"{cluster.url}/") for url in resources)
    assert browser.get_log("browser") == []


def test_markup_in_a_description_stays_text(browser, cluster, create_slice):
    create_slice({"meter": {}}, description=MARKUP)
    open_dashboard(browser, cluster)
    wait_for_text(browser, "slice", re.escape(MARKUP))
    assert count_elements(browser, "#slice img, #slice script") == 0
    assert browser.title == "Zinnia"


def test_shows_and_filters_2000_switches(browser, cluster):
    template = cluster.get_switches()[0]
    switches = [{**template, "name": f"s{index}", "site": f"site{index % 64}"}
                for index in range(2000)]
    browser.execute_cdp_cmd("Page.addScriptToEvaluateOnNewDocument", {"source": f"""
        const body = JSON.stringify({{switches: {json.dumps(switches)}}});
        const original = fetch;
        window.fetch = async (url) =>
            url.startsWith("v1/switches") ? new Response(body) : original(url);"""})
    open_dashboard(browser, cluster)
    wait_until(lambda: count_elements(browser, "#sites .switch") == 2000, "2,000 cells")
    assert count_elements(browser, "#sites h3") == 64
    browser.find_element(By.ID, "filter").send_keys("site63")
    assert count_elements(browser, "#sites .switch") == 31
