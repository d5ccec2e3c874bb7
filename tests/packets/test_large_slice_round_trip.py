"""A specification from GET can be sent back, whatever its size."""

from harness import wait_until
from known_bugs import check_promise, mark_known_bug


@mark_known_bug("OPS-21")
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
    check_promise(wait_until(lambda: check_spec(returned_spec), "the second check") != 413,
                  "the returned specification exceeds the limit of a request body")
