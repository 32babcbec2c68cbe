#!/usr/bin/env python3
"""Performs this host's part of several runs, back to back. Every host gets the same arguments except --index.

A RUN is one argument, 'SYSTEM SCENARIO [KEY=VALUE ...] [--FLAG ...]':
  SYSTEM     bare-relay, gossipsub-node, whole-body-node, libtorrent, or NAME for PROGRAMS/NAME/witness-testnet
  SCENARIO   a file in --scenarios, without .toml
  KEY=VALUE  replaces a key of the scenario, as in seed=2 or chain.block_interval_ms=700; or kernel=stock;
             an upper-case KEY is an environment variable of the program
  --FLAG     this and all later words go to the program
"""

import argparse
import gzip
import json
import os
import shutil
import subprocess
import sys
import tempfile
import time
from pathlib import Path

import tomli_w
from series import BENCHMARKS_DIRECTORY, DRAIN_S, KERNEL_SETTINGS, Run, compute_publish_times, parse_run

TICK_MS = 1000 / os.sysconf("SC_CLK_TCK")
# A program that outlasts its run by this much gets SIGTERM, and SIGKILL after as much again.
EXIT_TIMEOUT_S = 2
# The CPU time of the last block includes its execution, however short the interval.
LAST_BLOCK_S = 2
FIRST_PORT = 7400
# Two for each of 1,000 nodes.
PORTS_PER_RUN = 2000
PORT_RANGE_COUNT = 4


def find_program(run: Run, program_directory: Path) -> Path:
    if run.system == "libtorrent":
        return BENCHMARKS_DIRECTORY / "python/libtorrent_node.py"
    return program_directory / run.system / ("witness-testnet" if run.is_testnet else "")


def compute_base_port(run_index: int) -> int:
    """Consecutive runs get other ports: on another host, the previous program may still accept connections."""
    return FIRST_PORT + run_index % PORT_RANGE_COUNT * PORTS_PER_RUN


def build_command(
    run: Run, options: argparse.Namespace, publish_time: int, port: int, work_directory: Path
) -> list[str]:
    flags = {"host-pattern": options.host_pattern, "start-time": publish_time}
    command = [str(find_program(run, options.programs))]
    if run.is_testnet:
        scenario_path = work_directory / "scenario.toml"
        scenario_path.write_text(tomli_w.dumps(run.scenario))
        command += ["run", str(scenario_path), "--external-links", f"--base-port={port}"]
        flags |= {"host-index": options.index, "data-directory": work_directory, "output": work_directory / "output"}
    else:
        flags |= {
            "index": options.index,
            "count": run.node_count,
            "port": port,
            "block-count": run.block_count,
            "interval-ms": run.interval_ms,
            "size-mib": run.scenario["chain"]["witness_kib"][0] // 1024,
            "timeout-ms": 1000 * (DRAIN_S - 1),
        }
    return [*command, *(f"--{name}={value}" for name, value in flags.items()), *run.arguments]


def sample_cpu_ms(process_id: int, sample_time: float) -> dict[str, float]:
    """Waits until `sample_time`. Returns the CPU time of the process without its children, and of the host."""
    time.sleep(max(0, sample_time - time.time()))
    process_fields = Path(f"/proc/{process_id}/stat").read_text().rpartition(")")[2].split()
    user, nice, system, _, _, interrupt, soft_interrupt, steal = map(int, Path("/proc/stat").read_text().split()[1:9])
    return {
        "process": TICK_MS * (int(process_fields[11]) + int(process_fields[12])),
        "host": TICK_MS * (user + nice + system + interrupt + soft_interrupt),
        "steal": TICK_MS * steal,
    }


def wait_for_exit(process: subprocess.Popen[bytes], end_time: float) -> int:
    for stop_process in (process.terminate, process.kill):
        try:
            return process.wait(max(0, end_time - time.time()) + EXIT_TIMEOUT_S)
        except subprocess.TimeoutExpired:
            stop_process()
    return process.wait()


def perform_run(run: Run, options: argparse.Namespace, publish_time: int, port: int) -> int:
    """Leaves host.json, log.gz, and a history or node.json in the run's directory. Returns the exit code."""
    if run.kernel:
        subprocess.run(["sysctl", "--quiet", f"--load={KERNEL_SETTINGS[run.kernel]}"], check=True)
    output_directory = options.output / f"{publish_time}-{run.system}"
    output_directory.mkdir(parents=True)
    with tempfile.TemporaryDirectory(dir=options.data_directory) as name:
        work_directory = Path(name)
        log_path = work_directory / "program.log"
        stdout_path = log_path if run.is_testnet else output_directory / "node.json"
        with stdout_path.open("ab") as stdout, log_path.open("ab") as stderr:
            command = build_command(run, options, publish_time, port, work_directory)
            process = subprocess.Popen(command, stdout=stdout, stderr=stderr, env=os.environ | run.environment)
        first = sample_cpu_ms(process.pid, publish_time)
        last = sample_cpu_ms(process.pid, publish_time + (run.block_count - 1) * run.interval_ms / 1000 + LAST_BLOCK_S)
        exit_code = wait_for_exit(process, publish_time + run.duration_s)
        for path in work_directory.glob("output/history-*"):
            shutil.copy(path, output_directory)
        log_paths = [log_path, *work_directory.glob("output/logs/*")]
        log = b"".join(path.read_bytes()[-1024 * options.log_kib :] for path in log_paths)
    (output_directory / "log.gz").write_bytes(gzip.compress(log))
    record = {
        "specification": run.specification,
        "system": run.system,
        "node_count": run.node_count,
        "index": options.index,
        "exit_code": exit_code,
        "cpu_ms_per_block": {key: round((last[key] - first[key]) / run.block_count) for key in first},
    }
    (output_directory / "host.json").write_text(json.dumps(record))
    return exit_code


def parse_arguments() -> tuple[list[Run], argparse.Namespace]:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    add = parser.add_argument
    add("specifications", nargs="+", metavar="RUN")
    add("--index", type=int, required=True, help="this host's index, from 0")
    add("--host-pattern", required=True, help="the name of every host, with {} for its index")
    add("--start-time", type=int, required=True, help="the Unix time at which the first run's setup begins")
    add("--output", type=Path, required=True, help="receives one directory for each run")
    add("--programs", type=Path, required=True, help="the directory of the built programs")
    add("--scenarios", type=Path, required=True, help="the directory of the scenario files")
    add("--kernel", choices=KERNEL_SETTINGS, help="sysctl settings to apply before each run, and leave; needs root")
    add("--extra-setup-s", type=int, default=0, help="more time before each run, for many or slow hosts")
    add("--data-directory", default="/var/tmp", help="the parent of the relays' temporary data")
    add("--log-kib", type=int, default=16, help="how much of the end of each log is kept; 0 keeps all")
    add("--dry-run", action="store_true", help="check the arguments and print the duration")
    options = parser.parse_args()
    runs = []
    for specification in options.specifications:
        try:
            runs.append(parse_run(specification, options.scenarios, options.kernel))
            find_program(runs[-1], options.programs).stat()
        except (OSError, ValueError) as error:
            parser.error(f"run {specification!r}: {error}")
    return runs, options


def main() -> None:
    runs, options = parse_arguments()
    publish_times = compute_publish_times(runs, options.start_time, options.extra_setup_s)
    if options.dry_run:
        print(f"{len(runs)} runs take {publish_times[-1] + runs[-1].duration_s - options.start_time} s")
        return
    failures = []
    for run_index, (run, publish_time) in enumerate(zip(runs, publish_times, strict=True)):
        # Setup begins at the same time on every host, when the previous run is over on all.
        time.sleep(max(0, publish_time - run.setup_s - options.extra_setup_s - time.time()))
        if exit_code := perform_run(run, options, publish_time, compute_base_port(run_index)):
            failures.append(f"run {run.specification!r} exited with {exit_code}")
    sys.exit("\n".join(failures) or None)


if __name__ == "__main__":
    main()
