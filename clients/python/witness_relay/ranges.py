"""Reads a range of witnesses, in pages of POST /v1/sync."""

import json
from bisect import bisect_left
from collections.abc import Callable, Generator, Iterator
from functools import partial
from operator import itemgetter

from .call import Call
from .client import Conditions, Witness, check_commitment, parse_json, read_witness
from .errors import Json, RelayError, create_api_error, parse_error
from .state import Target, check_producer, get_block

# A publish and a range wait for the relay's disk.
DISK_WAIT_S = 20.0
# The heights of one request. Their headers take 2 MiB.
PAGE_HEIGHT_COUNT = 8192
LINE_LEN_MAX = 4096


class RangeReader:
    def __init__(self, call: Call, heights: range, headers: list[Json]) -> None:
        self._heights, self._headers = heights, sorted(headers, key=itemgetter("height"))
        self._range = call.submit_update(partial(call.state.open_range, heights))
        # That of the current witness.
        self._call = call
        self._page: Generator[Witness, None, None] | None = None

    def iterate_witnesses(self, start_call: Callable[[], Call]) -> Iterator[Witness]:
        try:
            for height in self._heights:
                target, self._call = self._call.target, start_call()
                self._call.target = target
                yield self._call.repeat_attempt(partial(self._read_witness, height))
        finally:
            if self._page:
                self._page.close()

    def _read_witness(self, height: int) -> Witness:
        # A page ends after its last height, and after an error.
        if witness := self._page and next(self._page, None):
            return witness
        self._page = self._read_page(height)
        return next(self._page)

    def _read_page(self, first_height: int) -> Generator[Witness, None, None]:
        heights = range(first_height, min(self._heights.stop, first_height + PAGE_HEIGHT_COUNT))
        call, headers = self._call, self._select_headers(heights)
        # The headers take the way of all others, so that none overtakes a correction.
        headers = call.update_state(
            partial(call.state.add_range_headers, call.target.epoch, self._range.sequence, headers)
        )
        target, wait_s, data = call.send_inputs(), call.compute_wait_s(), None
        path = f"/v1/sync?epoch={target.epoch}&timeout_ms={round(wait_s * 1000)}&post_headers=false"
        request = {"first_height": heights[0], "last_height": heights[-1], "headers": headers}
        conditions = Conditions(target.instance, partial(self._check_request, target))
        with call.delivery.client.open_response(
            "POST", path, json.dumps(request).encode(), conditions, wait_s + DISK_WAIT_S
        ) as response:
            for header in headers:
                block, line = get_block(header), response.readline(LINE_LEN_MAX)
                if not line.endswith(b"\n") and len(line) < LINE_LEN_MAX:
                    raise RelayError(f"the response ended before height {block[0]}", True)
                if "error" in (item := parse_json(line)):
                    raise parse_error(item["status"], item["error"])
                check_commitment(block, item)
                check_producer(header, item["producer"])
                data, root = read_witness(response, item["witness_len"], data), item["witness_root"]
                record = partial(call.state.record_read, target, block, item["producer"], root)
                self._call.update_state(record)
                yield Witness(*block, root, data)

    def _check_request(self, target: Target) -> None:
        self._call.check_request(target)

    def _select_headers(self, heights: range) -> list[Json]:
        start, end = (
            bisect_left(self._headers, height, key=itemgetter("height"))
            for height in (heights.start, heights.stop)
        )
        headers = self._headers[start:end]
        if [header["height"] for header in headers] != list(heights):
            message = (
                f"headers must have one item for each height from {heights[0]} to {heights[-1]}"
            )
            raise create_api_error(400, "invalid_request", message)
        return headers
