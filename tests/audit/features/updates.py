"""Requests that run beside a round's operation and its fault. None may lose a packet."""
import copy
from typing import Callable

from features.audit import Audit
from features.tenants import FeatureTenant

Update = Callable[[Audit, FeatureTenant], None]


def apply_edited_spec(audit: Audit, tenant: FeatureTenant, edit: Callable[[dict], None]) -> None:
    """A fault may cause a refusal, which must then change nothing."""
    spec = copy.deepcopy(audit.specs[tenant.name])
    edit(spec)
    status, reply = audit.cluster.api.call_any("PUT", f"/slices/{tenant.name}", spec)
    audit.log_event(f"update {edit.__name__} of {tenant.name}: {status} {reply.get('error', '')}")
    audit.verdict.counts["updates_applied" if status < 300 else "updates_refused"] += 1
    if status < 300:
        audit.specs[tenant.name] = spec


def change_backup_count(audit: Audit, tenant: FeatureTenant) -> None:
    def toggle_backups(spec: dict) -> None:
        spec["backups"] = 3 - spec.get("backups", 2)

    apply_edited_spec(audit, tenant, toggle_backups)


def change_rules(audit: Audit, tenant: FeatureTenant) -> None:
    def add_rule(spec: dict) -> None:
        rules = spec["vswitches"][0]["functions"][0]["firewall"]["rules"]
        rules.insert(0, {"action": "ACTION_DROP", "protocol": "udp",
                         "destination_ports": [str(60_000 + len(rules))]})

    apply_edited_spec(audit, tenant, add_rule)


def change_chain(audit: Audit, tenant: FeatureTenant) -> None:
    """Inserts a vswitch before the balancer, or removes it."""
    def toggle_vswitch(spec: dict) -> None:
        link = next(link for link in spec["links"] if link["from"] == "edge.outside")
        if link["to"] == "extra.inside":
            link["to"] = spec["links"].pop()["to"]
            spec["vswitches"].pop()
        else:
            spec["links"].append({"from": "extra.outside", "to": link["to"]})
            spec["vswitches"].append({"name": "extra", "sharding": tenant.sharding,
                                      "functions": [{"name": "extra", "meter": {}}]})
            link["to"] = "extra.inside"

    apply_edited_spec(audit, tenant, toggle_vswitch)


def change_lanes(audit: Audit, tenant: FeatureTenant) -> None:
    def select_gateways(spec: dict) -> None:
        for index, attachment in enumerate(spec["attachments"]):
            if gateways := "gateways" in attachment and tenant.list_gateways(index):
                attachment["gateways"] = audit.random.sample(
                    gateways, audit.random.randint(2, len(gateways)))

    apply_edited_spec(audit, tenant, select_gateways)


def rotate_key(audit: Audit, tenant: FeatureTenant) -> None:
    status, _ = audit.cluster.api.call_any("POST", f"/slices/{tenant.name}/keys/rotate")
    audit.verdict.counts["key_rotations"] += status < 300
