"""The digest by which a result is compared with its reference without keeping or sorting its rows."""

from collections.abc import Iterable

from xxhash import xxh3_128_intdigest


def compute_digest(rows: Iterable[tuple[str | None, ...]], is_ordered: bool) -> str:
    """Return the row count and the sum of the hashes of `rows`, whose values are in text format."""
    hashes = [xxh3_128_intdigest(repr(item).encode()) for item in (enumerate(rows) if is_ordered else rows)]
    return f"{len(hashes)} rows, hash {sum(hashes) % (1 << 128):032x}"
