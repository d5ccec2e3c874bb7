"""Prints the name and the last output lines of each failed test in the given JUnit files."""
import sys
from xml.etree import ElementTree

MAX_LINE_COUNT = 25
MAX_LINE_LENGTH = 200
# See tests/print_logs.sh.
LOG_LINE_PREFIX = "| "


def main() -> None:
    failed_tests = [
        test
        for path in sys.argv[1:]
        for test in ElementTree.parse(path).iterfind("testcase[failure]")
    ]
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
