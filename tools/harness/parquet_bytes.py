"""Small Parquet files in memory."""

import io
from collections.abc import Sequence

import pyarrow as pa
import pyarrow.parquet as pq


def encode_parquet(**columns: Sequence[object]) -> bytes:
    content = io.BytesIO()
    pq.write_table(pa.table(columns), content)
    return content.getvalue()
