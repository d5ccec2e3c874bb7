"""The controller's memory must not grow with the number of API threads that have served a reply."""

import pathlib

# On x86-64, glibc reserves an aligned range of this size for each arena but the main one.
ARENA_SIZE = 64 << 20


def count_secondary_arenas(process_id):
    """An arena is a writable range, followed by an inaccessible one up to ARENA_SIZE."""
    ranges = []
    for line in pathlib.Path(f"/proc/{process_id}/maps").read_text().splitlines():
        addresses, permissions = line.split()[:2]
        ranges.append((*(int(text, 16) for text in addresses.split("-")), permissions))
    return sum(start % ARENA_SIZE == 0 and next_end == start + ARENA_SIZE
               and (permissions, next_permissions) == ("rw-p", "---p")
               for (start, _, permissions), (_, next_end, next_permissions)
               in zip(ranges, ranges[1:]))


def test_the_api_threads_share_a_few_malloc_arenas(cluster):
    for _ in range(100):
        cluster.get_switches()
    assert count_secondary_arenas(cluster.find_process("c1")[0]) <= 3
