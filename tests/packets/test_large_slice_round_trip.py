"""A specification from GET can be sent back, whatever its size."""

import pytest

from harness import wait_until


def test_specification_with_many_routes_can_be_sent_back(cluster, create_slice):
    router = {"ports": [{"name": "inside"}, {"name": "outside"}]}
    tenant = create_slice({"router": router})
    router["routes"] = [
        {"prefixes": [f"{20 + (index >> 16)}.{index >> 8 & 255}.{index & 255}.0/24"],
         "port": "inside"} for index in range(70_000)]

    def check_spec(spec):
        """Returns the specification with its defaults, 413, or None after a 503."""
        try:
            return cluster.call_api("POST", f"{tenant.path}/check", spec)["slice"]["spec"]
        except RuntimeError as error:
            assert ": 413 " in str(error) or ": 503 " in str(error)
            return 413 if ": 413 " in str(error) else None

    returned_spec = wait_until(lambda: check_spec(tenant.spec), "the first check")
    assert returned_spec != 413
    assert wait_until(lambda: check_spec(returned_spec), "the second check") == returned_spec


def test_a_body_with_too_many_elements_is_refused_before_it_is_parsed(cluster):
    with pytest.raises(RuntimeError, match="400 .*commas exceed the limit"):
        cluster.call_api("PUT", "slices/large", {"links": [{}] * 1_100_000})
    with pytest.raises(RuntimeError, match=": 413 "):
        cluster.call_api("POST", "slices/large/trace", {"frame": "A" * (4 << 20)})
