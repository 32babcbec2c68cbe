"""The relay behind a reverse proxy, and on a host whose wall clock steps."""

import os
import subprocess
import time
from contextlib import closing
from http.client import HTTPConnection
from pathlib import Path

from relay import TIMEOUT_S, Network, allocate_address, build_header, format_block, wait_until

DAY_S = 86_400


def test_events_pass_a_default_nginx(network: Network) -> None:
    producer, _ = network.add_relays(2)
    network.start()
    address, directory = allocate_address(), network.directory
    kinds = ("client_body", "proxy", "fastcgi", "uwsgi", "scgi")
    (directory / "nginx.conf").write_text(
        f"daemon off; master_process off; pid {directory}/nginx.pid; events {{}} http {{"
        + "".join(f"{kind}_temp_path {directory}/{kind};" for kind in kinds)
        + f"access_log off; server {{ listen {address};"
        + f"location / {{ proxy_pass http://{producer.api_address}; }} }} }}"
    )
    nginx = subprocess.Popen(["/usr/sbin/nginx", "-e", "stderr", "-c", directory / "nginx.conf"])
    try:
        with closing(HTTPConnection(address, timeout=TIMEOUT_S)) as connection:

            def connect_to_proxy() -> bool:
                connection.connect()
                return True

            wait_until(connect_to_proxy, "nginx listens")
            headers = {"Authorization": f"Bearer {producer.token}"}
            connection.request("GET", "/v1/events", headers=headers)
            events = connection.getresponse()
            producer.call("PUT", f"/v1/witnesses/{format_block(1)}", b"witness")
            assert any(line == b"event: commitment\n" for line in events)
    finally:
        nginx.kill()
        nginx.wait()


def test_steps_of_the_wall_clock_change_only_the_displayed_times(network: Network) -> None:
    producer, relay = network.add_relays(2)
    offset_file = network.directory / "offset"
    offset_file.write_text("+0")
    relay.command_prefix = [
        "env",
        f"LD_PRELOAD={next(Path('/usr/lib').glob('*/faketime/libfaketimeMT.so.1'))}",
        f"FAKETIME_TIMESTAMP_FILE={offset_file}",
        "FAKETIME_NO_CACHE=1",
        "FAKETIME_DONT_FAKE_MONOTONIC=1",
    ]
    network.start()
    for height, offset_s in enumerate((DAY_S, -DAY_S, 0), start=1):
        offset_file.with_suffix(".new").write_text(f"{offset_s:+}")
        os.replace(offset_file.with_suffix(".new"), offset_file)
        started_at = time.time()
        producer.call("PUT", f"/v1/witnesses/{format_block(height)}", b"witness")
        relay.call("POST", "/v1/headers", build_header(height, producer.producer))
        path = f"/v1/witnesses/{format_block(height)}?timeout_ms={TIMEOUT_S * 1000}"
        assert relay.call("GET", path).body == b"witness"
        (timeline,) = relay.get_json(f"/v1/timeline/{height}")
        for step in ("announced_at", "header_at", "read_completed_at"):
            assert started_at - 1 < timeline[step] / 1e6 - offset_s < time.time() + 1, step
