"""Prints the slowest tests in the given JUnit files, and the last output of each failed one."""
import sys
from xml.etree import ElementTree

SLOWEST_TEST_COUNT = 10
MAX_LINE_COUNT = 25
MAX_LINE_LENGTH = 200
# See tests/print_logs.sh.
LOG_LINE_PREFIX = "| "


def main() -> None:
    tests = [test for path in sys.argv[1:] for test in ElementTree.parse(path).iterfind("testcase")]
    tests.sort(key=lambda test: -float(test.attrib["time"]))
    print("== slowest tests")
    for test in tests[:SLOWEST_TEST_COUNT]:
        print(f"{float(test.attrib['time']):5.0f} s  {test.get('name')}")
    failed_tests = [test for test in tests if test.find("failure") is not None]
    for test in failed_tests:
        print(f"== last output of {test.get('name')}")
        lines = [line for line in test.findtext("system-out", "").splitlines()
                 if not line.startswith(LOG_LINE_PREFIX)]
        for line in lines[-MAX_LINE_COUNT:]:
            print(line[:MAX_LINE_LENGTH])
    for test in failed_tests:
        print(f"failed: {test.get('name')}")


if __name__ == "__main__":
    main()
