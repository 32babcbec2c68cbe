#!/usr/bin/env python3
"""Prints vectors-secp256k1.json, from docs/commitment.md and libsecp256k1, with no project code.

Needs `pip install blake3 coincurve pycryptodome`.
"""

import json

from blake3 import blake3
from coincurve import PrivateKey
from Crypto.Hash import keccak

CHAIN_ID = b"farrow-1"
BLOCK_HASH = b"\x11" * 32
GROUP_ORDER = 0xFFFFFFFFFFFFFFFFFFFFFFFFFFFFFFFEBAAEDCE6AF48A03BBFD25E8CD0364141


def compute_keccak(data: bytes) -> bytes:
    return keccak.new(digest_bits=256, data=data).digest()


def build_vector(scalar: int, height: int, witness_len: int) -> dict[str, object]:
    key = PrivateKey.from_int(scalar)
    address = compute_keccak(key.public_key.format(compressed=False)[1:])[12:]
    root = blake3(bytes(offset % 251 for offset in range(witness_len))).digest()
    commitment = height.to_bytes(8) + BLOCK_HASH + witness_len.to_bytes(8) + root
    commitment += bytes(12) + address
    message = b"witness-relay commitment" + bytes([1, len(CHAIN_ID)]) + CHAIN_ID + commitment
    recoverable = key.sign_recoverable(message, hasher=compute_keccak)
    r, s, parity = recoverable[:32], int.from_bytes(recoverable[32:64]), recoverable[64]
    signature = r + (s | parity << 255).to_bytes(32)
    hasher = blake3(commitment, derive_key_context="witness-relay commitment id v1")
    return {
        "secret_key": f"secp256k1:{scalar:064x}",
        "chain_id": CHAIN_ID.decode(),
        "height": height,
        "block_hash": BLOCK_HASH.hex(),
        "witness_len": witness_len,
        "witness_root": root.hex(),
        "producer": address.hex(),
        "signed_message": message.hex(),
        "signature": signature.hex(),
        "announcement": (commitment + signature).hex(),
        "commitment_id": f"{height}-{hasher.hexdigest(24)}",
        "paths": [""],
    }


if __name__ == "__main__":
    scalars = [1, 2, 3, 4, int.from_bytes(bytes(range(32))), GROUP_ORDER - 1]
    vectors = [build_vector(scalar, index, 4**index) for index, scalar in enumerate(scalars, 1)]
    print(json.dumps(vectors, indent=2))
