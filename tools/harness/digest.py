"""The digest by which a result is compared with its reference without keeping or sorting its rows."""

from collections.abc import Iterable

from xxhash import xxh3_128_intdigest


def compute_digest(rows: Iterable[tuple[str | None, ...]], is_ordered: bool) -> str:
    """Return the row count and the sum of the hashes of `rows`, whose values are in text format."""
    # `sum(CASE ... THEN price ELSE 0 END)` without a price is 0, as in PostgreSQL, but 0.00 in DuckDB.
    texts = (repr(item).replace("'0.00'", "'0'") for item in (enumerate(rows) if is_ordered else rows))
    hashes = [xxh3_128_intdigest(text.encode()) for text in texts]
    return f"{len(hashes)} rows, hash {sum(hashes) % (1 << 128):032x}"
