"""Waits after a machine's restart until another fault is within the fault model."""
import argparse
import sys
import time
from pathlib import Path

from api_client import ApiClient
from layout import Layout, Machine, load_layout

TIMEOUT_S = 18


def wait_for_recovery(api: ApiClient, layout: Layout, machine: Machine,
                      isolated_site: str | None = None) -> bool:
    """A controller must answer with a quorum. After a switch, each vswitch must be protected."""
    reachable = {name for name, other in layout.machines.items() if other.site != isolated_site}
    controllers = [machine.name] if machine.role == "controller" else sorted(
        reachable & api.controllers.keys())
    protected: set[tuple[str, str]] = set()
    deadline = time.monotonic() + TIMEOUT_S
    while time.monotonic() < deadline:
        controllers.append(controllers.pop(0))
        status, reply = api.call_controller(controllers[0], "GET", "/slices")
        if status == 200:
            health = {(view["name"], vswitch["name"]): vswitch["health"]
                      for view in reply["slices"] for vswitch in view["vswitches"]
                      if {vswitch["primary"], *vswitch["backups"]} <= reachable}
            protected |= {key for key, value in health.items() if value == "HEALTH_PROTECTED"}
            if machine.role == "controller" or health.keys() <= protected:
                return True
        time.sleep(0.1)
    return False


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("layout", type=Path)
    parser.add_argument("name", help="the restarted machine")
    parser.add_argument("--tls-directory", type=Path, help="an operator's credentials")
    parser.add_argument("--isolated-site", help="ignore the vswitches with a replica in this site")
    arguments = parser.parse_args()
    layout = load_layout(arguments.layout)
    if not wait_for_recovery(ApiClient(layout, None, arguments.tls_directory), layout,
                             layout.machines[arguments.name], arguments.isolated_site):
        sys.exit(f"no recovery within {TIMEOUT_S} s of the restart of {arguments.name}")


if __name__ == "__main__":
    main()
