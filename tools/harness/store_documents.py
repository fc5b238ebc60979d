"""The envelope of a store's objects, for tests that write them as another release would."""

import json
from pathlib import Path
from typing import Any


def compute_crc_entry(value: int) -> int:
    for _ in range(8):
        value = value >> 1 ^ (0x9A6C9329AC4BC9B5 if value & 1 else 0)
    return value


CRC_TABLE = [compute_crc_entry(value) for value in range(256)]


def encode_document(kind: str, document: object, version: int = 1) -> bytes:
    content, checksum = json.dumps(document).encode(), 2**64 - 1
    for byte in content:
        checksum = checksum >> 8 ^ CRC_TABLE[checksum & 255 ^ byte]
    return f"plimsoll {kind} {version} {checksum ^ 2**64 - 1:016x}\n".encode() + content


def decode_document(content: bytes) -> Any:
    return json.loads(content.partition(b"\n")[2])


def remove_bindings(store: Path, **fields: object) -> None:
    """Commit the last transaction's view again, as 0.5.0 stored it, with other values of `fields`."""
    path = max(store.glob("catalog/*"))
    last = decode_document(path.read_bytes())
    del last["changes"][-1]["relation"]["definition"]["bindings"]
    last["changes"][-1]["relation"]["definition"].update(fields)
    content = encode_document("catalog", {**last, "nonce": 1, "parent_nonce": last["nonce"]}, 2)
    (store / "staging").write_bytes(content)
    (store / "staging").rename(path.with_name(f"{int(path.name) + 1:020}"))
