"""The OpenAPI description and the slice file's schema agree with the programs."""

import json
import os
import pathlib
import subprocess

import jsonschema
import pytest
import yaml

EXAMPLE_DIRECTORY = pathlib.Path(__file__).parents[2] / "examples"
PROGRAM = pathlib.Path(os.environ["ZINNIA_BINARY_DIRECTORY"]) / "zinnia"


@pytest.fixture(scope="module", name="file_validator")
def create_file_validator():
    schema = json.loads(subprocess.run([PROGRAM, "schema"], capture_output=True, check=True).stdout)
    jsonschema.Draft202012Validator.check_schema(schema)
    return jsonschema.Draft202012Validator(schema)


def is_accepted(text):
    return subprocess.run([PROGRAM, "validate", "-f", "-"], input=text, text=True,
                          capture_output=True, check=False).returncode == 0


@pytest.mark.parametrize("path", sorted(EXAMPLE_DIRECTORY.glob("*.yaml")),
                         ids=lambda path: path.name)
def test_examples_satisfy_the_schema(file_validator, path):
    assert is_accepted(path.read_text())
    for document in yaml.safe_load_all(path.read_text()):
        file_validator.validate(document)


@pytest.mark.parametrize(("function", "is_valid"), [
    ("meter:", True),
    ("meter: {idle_timeout_s: 1e2}", True),
    ("firewall: {rules: {action: allow, protocol: tcp, destination_ports: 80}}", True),
    ("meter: {idle_timeout: 5}", False),
    ("meter: {idle_timeout_s: soon}", False),
    ("{meter: {}, firewall: {}}", False),
    ("firewall: {rules: [{action: permit}]}", False),
    ("firewall: {rules: [{action: allow, source: []}]}", False),
    ("firewall: {rules: [{action: allow, source: }]}", False),
])
def test_schema_and_parser_agree(file_validator, function, is_valid):
    text = f"""
version: 1
x-note: ignored
name: acme
attachments:
  - {{name: lan, gateway: gw1, stream: {{listen: "127.0.0.1:7001"}}}}
  - {{name: wan, gateway: gw1, stream: {{listen: "127.0.0.1:7002"}}}}
links: [{{from: lan, to: edge.inside}}, {{from: edge.outside, to: wan}}]
vswitches:
  - name: edge
    functions:
      - {function}
"""
    assert is_accepted(text) == is_valid
    assert file_validator.is_valid(yaml.safe_load(text)) == is_valid


def test_replies_satisfy_the_openapi_description(cluster, create_slice):
    description = cluster.call_api("GET", "openapi.json")
    tenant = create_slice({"firewall": {}}, {"meter": {}}, {"nat": {"pool": ["203.0.113.1"]}})
    tenant.move_vswitch()
    names = {
        "slices": tenant.spec["name"],
        "switches": "s1",
        "operations": cluster.call_api("GET", "operations?limit=1")["operations"][0]["id"],
        "moves": cluster.call_api("GET", "moves?limit=1")["moves"][0]["id"],
    }

    def create_validator(body):
        return jsonschema.Draft202012Validator(
            {**body["content"]["application/json"]["schema"],
             "components": description["components"]})

    def check_route(method, template, body=None):
        operation = description["paths"][template][method.lower()]
        if body is not None:
            create_validator(operation["requestBody"]).validate(body)
        path = template.removeprefix("/v1/")
        reply = cluster.call_api(method, path.format(name=names.get(path.split("/")[0])), body)
        validator = create_validator(operation["responses"]["2XX"])
        validator.validate(reply)
        assert not validator.is_valid({**reply, "unknown_field": 1}), template

    for template, operations in description["paths"].items():
        assert all(operation["summary"] for operation in operations.values()), template
        if "get" in operations:
            check_route("GET", template)
    check_route("PUT", "/v1/slices/{name}", tenant.spec)
    check_route("POST", "/v1/slices/{name}/check", tenant.spec)
    check_route("POST", "/v1/operations", {"dry_run": True, "consolidate": {}})
    check_route("POST", "/v1/backup")
