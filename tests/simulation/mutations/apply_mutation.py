"""Writes a copy of one production source file with a deliberate fault.

usage: apply_mutation.py MUTATION_FILE SOURCE_FILE OUTPUT_FILE

If the mutation no longer applies, the copy is unchanged except that the program exits with an
explanation. The build then still succeeds, and the mutation's test fails.
"""

import json
import pathlib
import re
import sys

STALE_MUTATION_CODE = """
#include <cstdio>
#include <cstdlib>
[[gnu::constructor]] static void report_stale_mutation() {{
  std::puts({message});
  std::exit(2);
}}
"""


def apply_mutation(mutation_path: pathlib.Path, source: str) -> str:
    fields = dict(re.findall(r"^(\w+): (.*)$", mutation_path.read_text(), re.MULTILINE))
    # Any white space matches, so that reformatting the source does not break the mutation.
    pattern = r"\s*".join(re.escape(word) for word in fields["search"].split())
    mutated, match_count = re.subn(pattern, lambda _: fields["replace"], source)
    if match_count == 1:
        return mutated
    message = (f"{mutation_path} no longer applies: its search text occurs {match_count} times in "
               f"{fields['file']}; expected 1")
    return source + STALE_MUTATION_CODE.format(message=json.dumps(message))


def main() -> None:
    mutation_path, source_path, output_path = map(pathlib.Path, sys.argv[1:])
    output_path.write_text(apply_mutation(mutation_path, source_path.read_text()))


if __name__ == "__main__":
    main()
