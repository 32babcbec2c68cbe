"""The runs of a series: how one is specified, and when it takes place."""

import shlex
import tomllib
from dataclasses import dataclass
from pathlib import Path
from typing import Any

Table = dict[str, Any]

BENCHMARKS_DIRECTORY = Path(__file__).resolve().parent.parent
KERNEL_SETTINGS = {
    "packaged": BENCHMARKS_DIRECTORY.parent / "packaging/sysctl.conf",
    "stock": BENCHMARKS_DIRECTORY / "stock-sysctl.conf",
}
# The time that each program needs before its first block. Any other name is a build of witness-testnet.
REFERENCE_SETUP_S = {"bare-relay": 4, "whole-body-node": 8, "gossipsub-node": 15, "libtorrent": 20}
TESTNET_SETUP_S = 8
# witness-testnet exits 6 s after the last publish, header or fault.
DRAIN_S = 7


def merge_tables(base: Table, overrides: Table) -> Table:
    """Merges as `extends` does: tables key by key, and any other value replaces the base's."""
    merged = dict(base)
    for key, value in overrides.items():
        is_nested = isinstance(value, dict) and isinstance(base.get(key), dict)
        merged[key] = merge_tables(base[key], value) if is_nested else value
    return merged


def load_scenario(path: Path) -> Table:
    """Returns the scenario without `extends`, which builds of older commits do not read."""
    table = tomllib.loads(path.read_text(encoding="utf-8-sig"))
    base_name = table.pop("extends", None)
    return table if base_name is None else merge_tables(load_scenario(path.parent / base_name), table)


@dataclass(frozen=True)
class Run:
    specification: str
    system: str
    scenario: Table
    kernel: str | None
    environment: dict[str, str]
    arguments: list[str]

    @property
    def is_testnet(self) -> bool:
        return self.system not in REFERENCE_SETUP_S

    @property
    def node_count(self) -> int:
        return sum(group["node_count"] for group in self.scenario["groups"])

    @property
    def block_count(self) -> int:
        return int(self.scenario["chain"]["block_count"])

    @property
    def interval_ms(self) -> int:
        return int(self.scenario["chain"]["block_interval_ms"])

    @property
    def setup_s(self) -> int:
        return REFERENCE_SETUP_S.get(self.system, TESTNET_SETUP_S)

    @property
    def duration_s(self) -> int:
        """The time from the first publish until the program has exited."""
        fault_ends_ms = [it.get("at_ms", 0) + it.get("duration_ms", 0) for it in self.scenario.get("faults", [])]
        last_event_ms: int = max([(self.block_count - 1) * self.interval_ms, *fault_ends_ms])
        return -(-last_event_ms // 1000) + DRAIN_S


def parse_run(specification: str, scenario_directory: Path, default_kernel: str | None) -> Run:
    """Parses `SYSTEM SCENARIO [KEY=VALUE ...] [--FLAG ...]`."""
    system, scenario_name, *arguments = shlex.split(specification)
    scenario, kernel = load_scenario(scenario_directory / f"{scenario_name}.toml"), default_kernel
    environment = {}
    while arguments and not arguments[0].startswith("-"):
        setting = arguments.pop(0)
        key, _, value = setting.partition("=")
        if key == "kernel":
            kernel = value
        elif key.isupper():
            environment[key] = value
        else:
            scenario = merge_tables(scenario, tomllib.loads(setting))
    if kernel is not None and kernel not in KERNEL_SETTINGS:
        raise ValueError(f"kernel is {kernel!r}: expected one of {', '.join(KERNEL_SETTINGS)}")
    if not {"block_count", "block_interval_ms"} <= scenario.get("chain", {}).keys():
        raise ValueError("the scenario must set chain.block_count and chain.block_interval_ms")
    run = Run(specification, system, scenario, kernel, environment, arguments)
    sizes_kib = scenario["chain"].get("witness_kib")
    has_one_size = isinstance(sizes_kib, list) and len(sizes_kib) == 1 and sizes_kib[0] % 1024 == 0
    if not run.is_testnet and (scenario.get("faults") or not has_one_size):
        raise ValueError(f"{system} needs a scenario without faults, whose witness_kib is one multiple of 1024")
    return run


def compute_publish_times(runs: list[Run], start_time: int, extra_setup_s: int) -> list[int]:
    """Returns the Unix time of each run's first publish, for a series whose first setup begins at `start_time`."""
    publish_times = []
    for run in runs:
        publish_times.append(start_time + run.setup_s + extra_setup_s)
        start_time = publish_times[-1] + run.duration_s
    return publish_times
