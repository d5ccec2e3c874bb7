"""Cases whose tenants' frames pass an encoding and a decoding instance of scrambler.c."""
import dataclasses
import json
import subprocess
from pathlib import Path

from features import faults, updates
from features.audit import Audit
from features.faults import HOST_FAULTS
from features.random_cases import ALL_GATEWAYS, ONE_BACKUP, ONE_SITE, SHARD_REQUESTS
from features.registry import register_case
from features.rounds import run_rounds
from features.tenants import MANUAL_SHARDING, FeatureTenant, build_tenant


def start_program_tenants(audit: Audit) -> None:
    module = json.loads(subprocess.check_output([
        audit.cluster.binary_directory / "zinnia", "program", "build", "-o", "json",
        Path(__file__).with_name("scrambler.c")]))["module"]
    audit.start_tenants(*(dataclasses.replace(tenant, scrambler_module=module) for tenant in (
        build_tenant(0, "ga1", "ga2", settings=ONE_BACKUP),
        build_tenant(1, ALL_GATEWAYS, ALL_GATEWAYS, kind="stream_lanes",
                     sharding=MANUAL_SHARDING))))


def replace_programs(audit: Audit, tenant: FeatureTenant) -> None:
    def change_versions(spec: dict) -> None:
        for vswitch in spec["vswitches"]:
            if program := vswitch["functions"][0].get("program"):
                program["constants"][1:] = [
                    {"name": "version", "value": str(audit.random.getrandbits(32))}]

    updates.apply_edited_spec(audit, tenant, change_versions)


@register_case(ONE_SITE)
def audit_programs(audit: Audit, duration_s: float) -> None:
    start_program_tenants(audit)
    run_rounds(audit, duration_s, SHARD_REQUESTS,
               HOST_FAULTS + [faults.restart_gateway_in_place, faults.restore_store],
               updates=(None, replace_programs))


@register_case(ONE_SITE)
def audit_program_backlogs(audit: Audit, duration_s: float) -> None:
    """A new primary must rebuild the programs' outputs that wait for the stopped servers."""
    start_program_tenants(audit)
    run_rounds(audit, duration_s, SHARD_REQUESTS, HOST_FAULTS, has_backlog=True,
               updates=(None, replace_programs))
