"""The HTML report of real lab runs, in headless Chromium."""

import os
import pathlib
import re
import signal

import yaml
from selenium.webdriver.common.by import By

from harness import start_child, wait_until

SCENARIO_PATH = pathlib.Path(__file__).parents[2] / "scenarios" / "ci" / "move-10k.yaml"
RUN_TIMEOUT_S = 300


def start_lab(directory, **changes):
    scenario = {**yaml.safe_load(SCENARIO_PATH.read_text()), **changes}
    scenario["tenants"][0]["traffic"] = {"packets_per_s": 1000, "persistent_flows": 10}
    (directory / "scenario.yaml").write_text(yaml.safe_dump(scenario))
    with (directory / "lab.log").open("w") as log:
        return start_child(
            [f"{os.environ['ZINNIA_BINARY_DIRECTORY']}/zinnia-lab", "run",
             directory / "scenario.yaml", "--html", directory / "report.html"],
            stdout=log, stderr=log, env={**os.environ, "TMPDIR": str(directory)})


def find_bands(browser, label):
    """Returns the rendered rectangles of the plot that have the color of legend entry `label`."""
    color = browser.find_element(
        By.XPATH, f"//*[text()='{label}']/preceding-sibling::*[1]").get_attribute("fill")
    return [band.rect for band in browser.find_elements(By.CSS_SELECTOR, f"[fill='{color}']")[:-1]]


def test_an_interrupted_run_reports_the_packets_so_far(browser, tmp_path_factory):
    directory = tmp_path_factory.mktemp("lab")
    lab = start_lab(directory, duration_s=RUN_TIMEOUT_S, events=[])
    wait_until(lambda: re.search(r"[1-9]\S* packets/s delivered",
                                 (directory / "lab.log").read_text()), "delivered packets")
    lab.send_signal(signal.SIGINT)
    assert lab.wait(RUN_TIMEOUT_S) == 130
    browser.get((directory / "report.html").as_uri())
    assert re.search(r"sent [1-9]\S*, delivered [1-9]",
                     browser.find_element(By.TAG_NAME, "pre").text)


def test_the_plot_shows_a_move_during_a_pause_and_a_whole_outage(browser, tmp_path_factory):
    directory = tmp_path_factory.mktemp("lab")
    start_lab(directory, timeout_s=30, events=[
        {"name": "pause", "pause": {"target": {"name": "c3"}}},
        {"name": "move", "after": "pause", "move": {"of": "acme/edge"}},
        {"name": "kill", "after": "move", "kill": {"target": {"name": "s*", "count": 4}}},
    ]).wait(RUN_TIMEOUT_S)
    print((directory / "lab.log").read_text())
    browser.get((directory / "report.html").as_uri())
    (move,) = find_bands(browser, "operation")
    pause, kill = find_bands(browser, "fault")
    outage = find_bands(browser, "no delivery")[-1]
    assert pause["x"] <= move["x"] < pause["x"] + pause["width"]
    assert move["y"] + move["height"] <= pause["y"] + 1
    assert kill["width"] > 10
    assert outage["width"] > 0.9 * kill["width"]
