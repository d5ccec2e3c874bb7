"""The dashboard, in headless Chromium, against a running cluster."""

import concurrent.futures
import contextlib
import json
import os
import pathlib
import re
import signal
import subprocess

import pytest
from scapy.layers.inet import IP, UDP
from selenium.webdriver.common.by import By

from controller_group import NAMES
from harness import wait_until
from switch_group import SWITCH_NAMES, SwitchGroup, build_spec

TIME = r"\d\d:\d\d:\d\d"
MARKUP = '<img src=x onerror="document.title=1"><script>document.title=2</script> &amp; <b>x</b>'


def open_dashboard(browser, cluster):
    browser.get(f"{cluster.url}/")


def get_text(browser, element_id):
    return browser.execute_script("return document.getElementById(arguments[0]).innerText",
                                  element_id)


def wait_for_text(browser, element_id, pattern):
    wait_until(lambda: re.search(pattern, get_text(browser, element_id)),
               f"{pattern} in #{element_id}")


def count_elements(browser, selector):
    return browser.execute_script("return document.querySelectorAll(arguments[0]).length", selector)


def replace_reply(browser, path, reply):
    browser.execute_cdp_cmd("Page.addScriptToEvaluateOnNewDocument", {"source": f"""{{
        const body = JSON.stringify({json.dumps(reply)});
        const original = fetch;
        window.fetch = async (url) =>
            url.startsWith("v1/{path}?") ? new Response(body) : original(url); }}"""})


def replace_switch_list(browser, switches):
    replace_reply(browser, "switches", {"switches": switches})


def run_operation(cluster, request):
    operation = cluster.call_api("POST", "operations", request)
    operation = cluster.call_api("GET", f"operations/{operation['id']}?wait_s=50")
    assert operation["state"] == "STATE_SUCCEEDED", operation


def find_idle_switch(cluster):
    return next(view for view in cluster.get_switches()
                if not view["gateway"] and not view["primaries"] + view["backups"])


@contextlib.contextmanager
def change_switch_option(cluster, name, option, change_value):
    """Restarts switch `name` with another value of `option`, and afterwards with the original."""
    arguments = cluster.kill_switch(name)
    changed = list(arguments)
    index = changed.index(option) + 1
    changed[index] = change_value(changed[index])
    cluster.launch_switch(name, changed)
    try:
        yield
    finally:
        cluster.kill_switch(name)
        cluster.launch_switch(name, arguments)


@contextlib.contextmanager
def pause_processes(cluster, names):
    process_ids = [cluster.find_process(name)[0] for name in names]
    # A controller's child is its store member.
    process_ids += [int(child) for parent in process_ids
                    for path in pathlib.Path(f"/proc/{parent}/task").glob("*/children")
                    for child in path.read_text().split()]
    try:
        for process_id in process_ids:
            os.kill(process_id, signal.SIGSTOP)
        yield
    finally:
        for process_id in process_ids:
            os.kill(process_id, signal.SIGCONT)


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
    wait_for_text(browser, "operations",
                  rf"{TIME}\s+move {name}/edge --to {primary}\s+succeeded\s+1/1")
    wait_for_text(browser, "slice", rf"protected\s+{primary}")
    resources = browser.execute_script(
        "return performance.getEntriesByType('resource').map(entry => entry.name)")
    assert resources and all(url.startswith(f"{cluster.url}/") for url in resources)
    assert browser.get_log("browser") == []


def test_shows_a_sharded_vswitch_and_each_shard(browser, cluster, create_slice):
    tenant = create_slice(
        vswitches=[{"name": "edge", "sharding": {"min_shards": 3, "max_shards": 3}}])
    open_dashboard(browser, cluster)
    wait_for_text(browser, "summary", "3/3 vswitches protected")
    browser.find_element(By.LINK_TEXT, tenant.spec["name"]).click()
    wait_for_text(browser, "slice", r"edge\s+protected[\s\S]*edge:2\s+protected\s+s\d")
    assert count_elements(browser, "#slice .node") == 5
    assert count_elements(browser, "#slice line") == 6
    wait_until(lambda: count_elements(browser, "#sites .primary") == 3, "three marked primaries")


def replace_slice_view(browser, tenant, edit_view):
    view = tenant.get_view()
    edit_view(view)
    replace_reply(browser, tenant.path, view)
    replace_reply(browser, "slices", {"slices": [view]})


def test_each_lane_is_drawn_on_its_gateway(browser, cluster, create_slice):
    """OPS-541."""
    replace_slice_view(browser, create_slice(), lambda view: view["attachments"][0].update(lanes=[
        {"gateway": "gw1", "state": "STATE_FAILED"}, {"gateway": "gw2", "state": "STATE_ACTIVE"}]))
    open_dashboard(browser, cluster)
    wait_until(lambda: count_elements(browser, "#slice .node") != 0, "the graph")
    titles = browser.execute_script(
        "return [...document.querySelectorAll('#slice title')].map(node => node.textContent)")
    assert titles[:2] == ["lan:gw1 on gw1: failed", "lan:gw2 on gw2: active"]


def test_all_lanes_of_an_attachment_share_a_column_and_show_their_state(browser, cluster,
                                                                        create_slice):
    """OPS-1646."""
    replace_slice_view(browser, create_slice(), lambda view: view["attachments"][0].update(lanes=[
        {"gateway": "gw1", "state": "STATE_FAILED"},
        {"gateway": "gw2", "state": "STATE_ACTIVE", "ingress_packets_per_s": 2000}]))
    open_dashboard(browser, cluster)
    wait_for_text(browser, "slice", "active, 2K/s in, 0/s out")
    columns = browser.execute_script("""return [...document.querySelectorAll("#slice .node")].map(
        (node) => node.getBoundingClientRect().left)""")
    assert columns[0] == columns[1] < min(columns[2:])


def test_the_placement_follows_a_filter_with_a_vswitch(browser, cluster, create_slice):
    """OPS-1646."""
    for name in ("first", "second"):
        create_slice({"meter": {}}, name=name)
    browser.get(f"{cluster.url}/#first")
    wait_for_text(browser, "slice", "first")
    browser.find_element(By.ID, "filter").send_keys("second/edge")
    wait_for_text(browser, "slice", "second")
    assert "second" in get_text(browser, "slices") and "first" not in get_text(browser, "slices")


def test_an_incomplete_flow_count_is_unknown(browser, cluster, create_slice):
    """OPS-540."""
    replace_slice_view(browser, create_slice(), lambda view: view["vswitches"][0].update(
        flow_count="777", is_load_incomplete=True))
    open_dashboard(browser, cluster)
    wait_for_text(browser, "slice", "edge")
    for element_id in ("slice", "slices"):
        assert "unknown" in get_text(browser, element_id)
        assert "777" not in get_text(browser, element_id)


def test_the_filter_finds_remote_replicas_and_the_targets_of_lanes(browser, cluster, create_slice):
    """OPS-541."""
    tenant = create_slice()
    tenant.move_vswitch()
    name = find_idle_switch(cluster)["name"]
    replace_slice_view(browser, tenant, lambda view: view["vswitches"][0].update(
        remote_replica={"switch_name": name}))
    move = {**cluster.call_api("GET", "moves")["moves"][-1], "is_attachment": True, "source": "gw1",
            "target": f"gw2,{name}", "backups": [], "former_backups": []}
    replace_reply(browser, "moves", {"moves": [move]})
    open_dashboard(browser, cluster)
    wait_for_text(browser, "moves", "gateway gw1")
    browser.find_element(By.ID, "filter").send_keys(name)
    assert tenant.spec["name"] in get_text(browser, "slices")
    assert "gateway gw1" in get_text(browser, "moves")


def test_the_steps_of_splits_displace_no_event(browser, cluster):
    """OPS-542."""
    steps = [{"type": kind, "message": "step", "time_s": 2}
             for kind in ("SplitCopying", "MergeCommitted") * 60]
    replace_reply(browser, "events", {
        "events": [{"type": "Failover", "message": "before the steps", "time_s": 1}, *steps],
        "next_cursor": "0-1", "incomplete": False, "gap_indexes": []})
    open_dashboard(browser, cluster)
    wait_for_text(browser, "events", "step")
    assert "before the steps" in get_text(browser, "events")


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
    replace_switch_list(browser, switches)
    open_dashboard(browser, cluster)
    wait_until(lambda: count_elements(browser, "#sites .switch") == 2000, "2,000 cells")
    assert count_elements(browser, "#sites h3") == 64
    browser.find_element(By.ID, "filter").send_keys("site63")
    assert count_elements(browser, "#sites .switch") == 31


def test_safe_to_stop_names_its_machine_and_ends_with_the_cordon(browser, cluster, create_slice):
    tenant = create_slice({"meter": {}})
    tenant.lan.send_packets(*(IP(dst="192.0.2.1", src="10.0.0.1") / UDP(sport=port, dport=7)
                              for port in range(1, 3001)))
    wait_until(lambda: int(tenant.get_vswitch()["flow_count"]) == 3000, "3,000 flows")
    switches = [view for view in cluster.get_switches() if not view["gateway"]]
    busy = next(view["machine"] for view in switches if view["primaries"])
    idle = next(view["machine"] for view in switches if not view["primaries"] + view["backups"])
    open_dashboard(browser, cluster)
    run_operation(cluster, {"cordon": {"machine": idle}})
    slow_drain = cluster.call_api("POST", "operations", {"drain": {"of": {"machine": busy}},
                                                         "copy_bytes_per_s": 2000})
    try:
        run_operation(cluster, {"drain": {"of": {"machine": idle}}})
        wait_for_text(browser, "operations", f"machine {idle} is safe to stop")
        wait_for_text(browser, "operations", rf"{TIME}\s+drain --machine {busy}\s+running\s+0/1")
        assert get_text(browser, "operations").count("safe to stop") == 1
    finally:
        cluster.call_api("POST", f"operations/{slow_drain['id']}/cancel")
        cluster.call_api("GET", f"operations/{slow_drain['id']}?wait_s=50")
        for machine in (busy, idle):
            run_operation(cluster, {"uncordon": {"machine": machine}})
    wait_for_text(browser, "operations", f"do not stop machine {idle}: .* back in service")
    assert "safe to stop" not in get_text(browser, "operations")
    verdict = browser.find_element(By.CSS_SELECTOR, "#operations .verdict.unavailable")
    assert verdict.find_element(By.XPATH, "..").text.count("back in service") == 1


def test_a_link_to_an_unknown_slice_shows_no_other_slice(browser, cluster, create_slice):
    create_slice({"meter": {}})
    browser.get(f"{cluster.url}/#absent")
    wait_for_text(browser, "slice", r"\S")
    assert get_text(browser, "slice") == 'No slice is named "absent".'
    assert count_elements(browser, "[aria-current=true], #sites .primary") == 0


def test_ranks_switches_and_shows_the_load_of_a_cordoned_one(browser, cluster):
    template = {**cluster.get_switches()[0], "capacity": {}}
    replace_switch_list(browser, [
        {**template, "name": "large", "cpu_utilization": 0.1, "flow_count": "900"},
        {**template, "name": "busy", "cpu_utilization": 0.85, "flow_count": "20"},
        {**template, "name": "busiest", "cpu_utilization": 0.9, "flow_count": "3",
         "cordoned": True}])
    open_dashboard(browser, cluster)
    wait_for_text(browser, "sites", "core")
    colors = browser.execute_script("""return [...document.querySelectorAll("#sites .load-4")]
        .map((cell) => getComputedStyle(cell)).map((style) => style.backgroundColor + style.opacity)
        """)
    assert colors == [colors[0]] * 2
    wait_for_text(browser, "switches", r"busiest.*cordoned\s+90%.*\nbusy.*\nlarge")
    browser.find_element(By.CSS_SELECTOR, "#switches button[value=Flows]").click()
    wait_for_text(browser, "switches", r"large.*\nbusy.*\nbusiest")


def test_long_names_stay_inside_their_nodes(browser, cluster, create_slice):
    name = "W" * 30
    create_slice(vswitches=[{"name": name}], links=[{"from": "lan", "to": f"{name}.inside"},
                                                    {"from": f"{name}.outside", "to": "wan"}])
    open_dashboard(browser, cluster)
    wait_for_text(browser, "slice", name)
    assert browser.execute_script("""return [...document.querySelectorAll(".node text")].map(
        (text) => text.getBBox().width < text.parentNode.querySelector("rect").getBBox().width)
        """) == [True] * 6


def test_a_failover_shows_the_replaced_backup_and_the_reason(browser, cluster, create_slice):
    tenant = create_slice({"meter": {}})
    name, primary = tenant.spec["name"], tenant.get_vswitch()["primary"]
    open_dashboard(browser, cluster)
    tenant.kill_primary()
    wait_for_text(browser, "moves", rf"{name}/edge.*committed")
    assert not re.search(r"(\w+) → \1\b", get_text(browser, "moves"))
    wait_for_text(browser, "moves", rf"{TIME}\s+{name}/edge.* backup.*automatic repair")
    wait_for_text(browser, "events", rf"{TIME}\s+SwitchRestarted\s+switch {primary} ")
    wait_for_text(browser, "events",
                  rf"Failover\s+the primary of {name}/edge changed from {primary} to ")


@pytest.mark.parametrize(("pauses_own_controller", "warning"),
                         [(True, f"did not answer.*{TIME}"), (False, "has no quorum")])
def test_a_banner_marks_an_outdated_page(browser, cluster, pauses_own_controller, warning):
    status = cluster.call_api("GET", "status")
    names = [view["name"] for view in status["controllers"]
             if (view["name"] == status["controller"]) == pauses_own_controller]
    open_dashboard(browser, cluster)
    wait_for_text(browser, "summary", "3/3 controllers")
    with pause_processes(cluster, names):
        wait_for_text(browser, "banner", warning)
        assert count_elements(browser, "body.outdated") == 1
    wait_until(lambda: get_text(browser, "banner") == "", "an empty banner")
    assert count_elements(browser, "body.outdated") == 0


def test_a_gap_in_the_events_is_shown(browser, cluster):
    replace_reply(browser, "events", {
        "events": [{"type": "Failover", "message": "after the gap", "time_s": 1}],
        "next_cursor": "0-1", "incomplete": True, "gap_indexes": []})
    open_dashboard(browser, cluster)
    wait_for_text(browser, "events", "after the gap")
    assert re.search("missing|incomplete", get_text(browser, "events"))


def test_a_move_of_the_primary_shows_its_changed_backups(browser, cluster, create_slice):
    tenant = create_slice({"meter": {}})
    tenant.move_vswitch()
    move = {**cluster.call_api("GET", "moves")["moves"][-1], "source": "s1", "target": "s2",
            "former_backups": ["s3"], "backups": ["new-backup"]}
    replace_reply(browser, "moves", {"moves": [move]})
    open_dashboard(browser, cluster)
    wait_for_text(browser, "moves", "primary s1")
    assert "new-backup" in get_text(browser, "moves")


def test_a_failover_is_listed_behind_1000_events_of_operations(browser, cluster, create_slice):
    tenant = create_slice({"meter": {}})
    tenant.kill_primary()
    while any(event["type"] == "Failover"
              for event in cluster.call_api("GET", "events?limit=1000")["events"]):
        with concurrent.futures.ThreadPoolExecutor(4) as pool:
            list(pool.map(lambda request: cluster.call_api("POST", "operations", request),
                          [{"uncordon": {"name": "s1"}}] * 100))
    open_dashboard(browser, cluster)
    wait_for_text(browser, "events", rf"Failover\s+the primary of {tenant.spec['name']}/edge")


def test_the_rate_of_a_slice_sums_its_parallel_vswitches(browser, cluster, create_slice):
    names = ("left", "right")
    tenant = create_slice(
        attachments=[{"name": f"{name}-{side}"} for name in names for side in ("lan", "wan")],
        vswitches=[{"name": name} for name in names],
        links=[link for name in names for link in (
            {"from": f"{name}-lan", "to": f"{name}.inside"},
            {"from": f"{name}.outside", "to": f"{name}-wan"})])
    open_dashboard(browser, cluster)
    wait_for_text(browser, "slice", "right")

    batch = [IP(dst="192.0.2.1", src="10.0.0.1") / UDP()] * 20

    def exceeds_each_vswitch():
        for name in names:
            tenant.attachments[f"{name}-lan"].send_packets(*batch)
            for _ in batch:
                tenant.attachments[f"{name}-wan"].receive_frame()
        total, *rates = browser.execute_script("""return [...document.querySelectorAll(
            "#slices td:nth-child(5), #slice td:nth-child(6)")]
            .map((cell) => +cell.innerText.replace("K", "e3"))""")
        return min(rates) >= 2 and total >= 1.5 * max(rates)

    wait_until(exceeds_each_vswitch, "a rate of the slice above that of each vswitch")


def test_a_queued_move_back_is_a_move_of_the_primary(browser, cluster, create_slice):
    tenant = create_slice({"meter": {}})
    tenant.lan.send_packets(*(IP(dst="192.0.2.1", src="10.0.0.1") / UDP(sport=port, dport=7)
                              for port in range(1, 3001)))
    wait_until(lambda: int(tenant.get_vswitch()["flow_count"]) == 3000, "3,000 flows")
    primary = tenant.get_vswitch()["primary"]
    operations = [
        cluster.call_api("POST", "operations", {
            "move": {"slice": tenant.spec["name"], "vswitch": "edge", "to": target},
            "copy_bytes_per_s": 2000})
        for target in (find_idle_switch(cluster)["name"], primary)]
    try:
        open_dashboard(browser, cluster)
        wait_for_text(browser, "moves", rf"primary → {primary}\s+queued")
    finally:
        for operation in reversed(operations):
            cluster.call_api("POST", f"operations/{operation['id']}/cancel")
            cluster.call_api("GET", f"operations/{operation['id']}?wait_s=50")


def test_the_blockers_of_a_failed_drain_are_marked_as_past(browser, cluster, create_slice):
    name = create_slice({"meter": {}}).spec["name"]
    cluster.call_api("POST", "operations", {"drain": {"of": {"name": "gw1"}}})
    try:
        open_dashboard(browser, cluster)
        wait_for_text(browser, "operations", rf"failed.*when it ended: .*{name}/lan")
    finally:
        run_operation(cluster, {"uncordon": {"name": "gw1"}})


def test_a_drain_follows_the_switches_of_its_machine(browser, cluster):
    view = find_idle_switch(cluster)
    name, machine = view["name"], view["machine"]
    run_operation(cluster, {"drain": {"of": {"machine": machine}}})
    open_dashboard(browser, cluster)
    run_operation(cluster, {"uncordon": {"machine": machine}})
    arguments = cluster.kill_switch(name)
    wait_until(lambda: subprocess.run(
        [f"{os.environ['ZINNIA_BINARY_DIRECTORY']}/zinnia", "delete", "switch", name],
        env=cluster.environment, check=False).returncode == 0, f"the deletion of {name}")
    try:
        wait_for_text(browser, "operations", f"machine {machine} is no longer registered")
        with change_switch_option(cluster, "gw2", "--machine", lambda _: machine):
            wait_for_text(browser, "operations",
                          f"do not stop machine {machine}: switch gw2 is in service")
    finally:
        cluster.start_switch(name, arguments)


def test_a_controller_that_is_cut_off_from_the_switches_says_so(browser, cluster):
    name = cluster.call_api("GET", "status")["controller"]
    arguments = cluster.find_process(name)[1]
    address = arguments[arguments.index("--switch-listen") + 1]
    open_dashboard(browser, cluster)
    with contextlib.ExitStack() as stack:
        for view in cluster.get_switches():
            stack.enter_context(change_switch_option(
                cluster, view["name"], "--controllers",
                lambda text: ",".join(other for other in text.split(",") if other != address)))
        wait_for_text(browser, "summary", "0/8 switches")
        wait_for_text(browser, "banner", f"Controller {name} reaches fewer switches")
        assert count_elements(browser, "body.outdated") == 1
    wait_for_text(browser, "summary", "8/8 switches")
    wait_until(lambda: get_text(browser, "banner") == "", "an empty banner")


def test_the_filter_selects_related_objects_in_every_section(browser, cluster, create_slice):
    tenants = [create_slice({"meter": {}}, name=name) for name in ("alpha", "omega")]
    for tenant in tenants:
        tenant.move_vswitch()
    open_dashboard(browser, cluster)
    sections = ("slices", "events", "operations", "moves")
    for section in sections:
        wait_for_text(browser, section, "omega")
    field = browser.find_element(By.ID, "filter")
    field.send_keys("alpha")
    for section in sections:
        assert "alpha" in get_text(browser, section) and "omega" not in get_text(browser, section)
    # Three replicas and two gateways.
    assert count_elements(browser, "#sites .switch") == 5
    field.clear()
    field.send_keys(tenants[0].get_vswitch()["primary"])
    assert "alpha" in get_text(browser, "slices")


def test_the_filter_says_that_it_omits_older_events(browser, cluster):
    events = [{"time_s": 1, "type": "AttachmentDown", "message": message}
              for message in ["alpha/lan", *["omega/lan"] * 100]]
    replace_reply(browser, "events", {"events": events, "next_cursor": "1-1", "gap_indexes": []})
    open_dashboard(browser, cluster)
    wait_for_text(browser, "events", "omega")
    browser.find_element(By.ID, "filter").send_keys("alpha")
    assert re.fullmatch(r"Among the latest 100 events:\s+None", get_text(browser, "events"))


def test_slices_are_sorted_and_a_long_name_hides_no_column(browser, cluster, create_slice):
    view = create_slice({"meter": {}}).get_view()
    replace_reply(browser, "slices", {"slices": [
        {**view, "packets_per_s": 9}, {**view, "name": "w" * 63, "health": "HEALTH_UNAVAILABLE"}]})
    browser.set_window_size(1280, 800)
    open_dashboard(browser, cluster)
    wait_for_text(browser, "slices", r"unavailable[\s\S]*protected")
    assert browser.execute_script("return slices.scrollWidth <= slices.clientWidth")
    browser.find_element(By.CSS_SELECTOR, "#slices button[value='Packets/s']").click()
    wait_for_text(browser, "slices", r"protected[\s\S]*unavailable")


def test_a_tab_that_was_hidden_is_outdated_until_its_next_refresh(browser, cluster):
    name = find_idle_switch(cluster)["name"]
    run_operation(cluster, {"drain": {"of": {"name": name}}})
    set_hidden = """
        Object.defineProperty(document, "hidden", {value: arguments[0], configurable: 1});
        document.dispatchEvent(new Event("visibilitychange"));
        return document.body.innerText;"""
    try:
        open_dashboard(browser, cluster)
        wait_for_text(browser, "operations", f"switch {name} is safe to stop")
        browser.execute_script(set_hidden, True)
    finally:
        run_operation(cluster, {"uncordon": {"name": name}})
    text = browser.execute_script(set_hidden, False)
    assert "out of date" in text and "is safe to stop" not in text and "time zone" in text
    wait_until(lambda: get_text(browser, "banner") == "", "an empty banner")
    wait_for_text(browser, "operations", f"do not stop switch {name}")


@pytest.fixture(name="group")
def open_group_dashboard(browser, tmp_path):
    with SwitchGroup(tmp_path) as group:
        group.start_controllers(*NAMES)
        group.start_switches(*SWITCH_NAMES)
        group.wait_for_voters()
        group.wait_for_switches()
        group.apply_slice(build_spec("acme", "acme-lan"))
        browser.get(f"http://{group.addresses['c1', 'api']}/#acme")
        wait_for_text(browser, "events", "SliceCreated")
        wait_for_text(browser, "slice", "protected")
        yield group


def test_a_restarted_controller_shows_the_last_state_and_then_the_gap(browser, group):
    group.stop_controllers(*NAMES)
    group.start_controllers("c1")
    wait_for_text(browser, "problems", "the store is not loaded yet")
    assert count_elements(browser, "body.outdated") == 1
    assert "1 slices" in get_text(browser, "summary")
    assert "protected" in get_text(browser, "slice")
    # The last status is now that of an unloaded store.
    browser.execute_script("""const original = fetch;
        window.fetch = (url) => url === "v1/status" ? Promise.reject(Error()) : original(url);""")
    group.start_controllers("c2", "c3")
    wait_for_text(browser, "events", r"may be missing[\s\S]*SliceCreated")
    assert "1 slices" in get_text(browser, "summary")


def test_a_controller_without_a_store_shows_no_empty_lists(browser, group):
    group.stop_controllers(*NAMES)
    group.start_controllers("c1")
    wait_for_text(browser, "problems", "the store is not loaded yet")
    browser.refresh()
    wait_for_text(browser, "problems", "the store is not loaded yet")
    assert (get_text(browser, "summary"), get_text(browser, "slices")) == ("", "Unknown")


def test_a_replaced_cluster_shows_its_events_above_a_gap(browser, group):
    group.stop_switches(*SWITCH_NAMES)
    group.restart_with_empty_disks()
    group.start_switches(*SWITCH_NAMES)
    group.wait_for_switches()
    group.apply_slice(build_spec("beta", "beta-lan"))
    wait_for_text(browser, "events", r"slice beta[\s\S]*may be missing[\s\S]*slice acme")


def test_a_reloaded_page_shows_the_gap_of_a_store_rebuild(browser, group):
    for name in ("c2", "c3"):
        group.processes[name].kill()
    group.stop_controllers("c2", "c3")
    group.start_controllers("c2", "c3")
    group.wait_for_voters()
    group.apply_slice(build_spec("beta", "beta-lan"))
    browser.refresh()
    wait_for_text(browser, "events", r"slice beta[\s\S]*may be missing[\s\S]*slice acme")
