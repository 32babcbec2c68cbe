#!/usr/bin/env python3
"""Waits until every host has measured its clock against host 0's, and prints the same start time on all.

The measured offset goes to standard error. Its error is half the difference between the two one-way delays.
"""

import argparse
import contextlib
import math
import socket
import struct
import sys
import time

# The host's index, whether it has all its samples, its send time, host 0's time, and the start time or 0.
DATAGRAM = struct.Struct("!I?ddQ")
SAMPLE_COUNT = 8
REQUEST_INTERVAL_S = 0.25
# From the last host's readiness until the start. Host 0 answers until then.
START_DELAY_S = 2


def serve_time(endpoint: socket.socket, host_count: int, timeout_s: float) -> int:
    """Returns the start time. After `timeout_s` it is chosen without the hosts that are missing."""
    deadline, pending, start_time = time.time() + timeout_s, set(range(1, host_count)), 0
    while not start_time or time.time() < start_time:
        if not start_time and (not pending or time.time() > deadline):
            start_time = math.ceil(time.time()) + START_DELAY_S
        with contextlib.suppress(TimeoutError, struct.error):
            request, address = endpoint.recvfrom(DATAGRAM.size)
            index, is_ready, send_time, _, _ = DATAGRAM.unpack(request)
            if is_ready:
                pending.discard(index)
            endpoint.sendto(DATAGRAM.pack(index, is_ready, send_time, time.time(), start_time), address)
    if pending:
        print(f"starting without the hosts {sorted(pending)}", file=sys.stderr)
    return start_time


def request_time(endpoint: socket.socket, index: int, timeout_s: float) -> tuple[int, float]:
    """Returns the start time, and host 0's clock minus this one from the shortest round trip."""
    deadline = time.time() + timeout_s + START_DELAY_S
    samples: list[tuple[float, float]] = []
    while time.time() < deadline:
        # The socket times out after REQUEST_INTERVAL_S without a reply. Host 0 may not be listening yet.
        try:
            endpoint.send(DATAGRAM.pack(index, len(samples) >= SAMPLE_COUNT, time.time(), 0, 0))
            while True:
                _, _, send_time, reference_time, start_time = DATAGRAM.unpack(endpoint.recv(DATAGRAM.size))
                round_trip_s = time.time() - send_time
                if not samples:
                    # Host 0 may have started later than this host, and wait its whole timeout for a missing one.
                    deadline = time.time() + timeout_s + START_DELAY_S
                samples.append((round_trip_s, reference_time - send_time - round_trip_s / 2))
                if start_time:
                    return start_time, min(samples)[1]
        except TimeoutError:
            pass
        except ConnectionRefusedError:
            time.sleep(REQUEST_INTERVAL_S)
    raise SystemExit(f"host 0 sent no start time within --timeout-s {timeout_s}")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    add = parser.add_argument
    add("--index", type=int, required=True, help="this host's index, from 0")
    add("--count", type=int, required=True, help="the number of hosts")
    add("--host-pattern", required=True, help="the name of every host, with {} for its index")
    add("--port", type=int, default=7399, help="host 0's UDP port")
    add("--timeout-s", type=float, default=60, help="how long to wait for the other hosts")
    add("--set-clock", action="store_true", help="step the system clock to host 0's; needs root")
    options = parser.parse_args()
    with socket.socket(socket.AF_INET, socket.SOCK_DGRAM) as endpoint:
        endpoint.settimeout(REQUEST_INTERVAL_S)
        address = (options.host_pattern.replace("{}", "0"), options.port)
        if options.index == 0:
            endpoint.bind(address)
            start_time = serve_time(endpoint, options.count, options.timeout_s)
        else:
            endpoint.connect(address)
            start_time, offset_s = request_time(endpoint, options.index, options.timeout_s)
            print(f"{1000 * offset_s:+.1f} ms", file=sys.stderr)
            if options.set_clock:
                time.clock_settime(time.CLOCK_REALTIME, time.time() + offset_s)
    print(start_time)


if __name__ == "__main__":
    main()
