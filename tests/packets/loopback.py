"""Loopback addresses that no concurrent test uses."""

import errno
import random
import socket

# Below the ephemeral range, so the kernel assigns it to no socket of a reserved address.
FIXED_PORT = 12000


def reserve_subnet():
    """Returns the prefix 127.X.Y, which is reserved until this process ends.

    The lock is the abstract socket name that src/lab/address_range.cc binds too.
    """
    lock = socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM)
    while True:
        prefix = "127.{}.{}".format(*random.SystemRandom().choices(range(1, 255), k=2))
        try:
            lock.bind(f"\0zinnia-lab-{prefix}.1".ljust(108, "\0"))
        except OSError as error:
            if error.errno != errno.EADDRINUSE:
                raise
        else:
            lock.detach()
            return prefix
