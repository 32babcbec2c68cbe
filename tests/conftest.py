"""System tests. They run the binaries of `cargo build --release --bins --examples`."""

from collections.abc import Callable, Iterator
from pathlib import Path

import pytest
from chain import FULL_SCALE, SMALL_SCALE, Chain, Scale
from relay import Network, Relay


def pytest_addoption(parser: pytest.Parser) -> None:
    description = "run the operations tests with 20 to 60 MiB every 2 s, and check the deadline"
    parser.addoption("--full-size", action="store_true", help=description)
    description = "run test_upgrade.py, from this witness-relay binary of the previous release"
    parser.addoption("--previous-binary", type=Path, help=description)
    description = "validate the mock of Web3Signer against its openapi-specs/eth1/web3signer.yaml"
    parser.addoption("--web3signer-openapi", type=Path, help=description)


def pytest_ignore_collect(collection_path: Path, config: pytest.Config) -> bool | None:
    is_upgrade = collection_path.name == "test_upgrade.py"
    return True if is_upgrade and config.getoption("--previous-binary") is None else None


@pytest.fixture
def scale(request: pytest.FixtureRequest) -> Scale:
    return FULL_SCALE if request.config.getoption("--full-size") else SMALL_SCALE


@pytest.fixture
def network(tmp_path: Path) -> Iterator[Network]:
    network = Network(tmp_path)
    yield network
    for relay in network.relays:
        relay.kill()


@pytest.fixture
def start_chain(network: Network, scale: Scale) -> Iterator[Callable[[list[Relay]], Chain]]:
    """Return a function that starts the network, and load on it with the given validators."""
    chains: list[Chain] = []

    def start(validators: list[Relay]) -> Chain:
        network.start()
        chains.append(Chain(scale, network.relays[0], validators))
        return chains[-1]

    yield start
    for chain in chains:
        chain.stop()
