"""fastparquet stores NaT as the smallest INT64 in a required column, and leaves it out of the column's bounds.

The scan trusts those bounds, so it skips its range check and prunes the row. Each file is the unchanged output of
fastparquet 2026.11.0, compressed with zlib:

    frame = pandas.DataFrame({"id": range(3), "delivered_at": pandas.to_datetime(['2024-01-01', None, '2024-01-03']).as_unit("ms")})
    frame.to_parquet(path, engine="fastparquet", has_nulls='infer', index=False)

A query passes if it treats the value as NULL, or fails with 22008. The two counts must also agree with each other.
Exit status: 1 if one is wrong, 0 if all pass, 2 if the set-up failed. `--control` uses the file with has_nulls=True.
"""

import base64
import sys
import tempfile
import traceback
import zlib
from pathlib import Path

import psycopg

from harness.cluster import Cluster, ClusterConfig

REQUIRED_FILE = (
    "eNp9k0FL40AUx19iCTmshy1MSCCHMKCsUEPbLT1ID3rz4EH3sBe3hqkz6kAyzU4mYikFP4CfYT+Bn0I8+nE8y06axialmNPL//3f//dmQs5Pfv"
    "UQoGM06CBLFxayAQKAXQOMXXtkQvNZWo/qVhfeL16eDPhuHD/C8783Xa7dpjc6tbLrO5YQ1ALUQo9G2zU51SV2v1EW83smGY2I2mufPbV9fznm"
    "WJ7vdfZtH7U8BF4xgEzHcibObw8ce+Ta1VquXaEcAM9HxX5Fb/+qmm1AVil/dMqVTqnW1VV5ho0U59VwLC24VkoEJZn7sTPH19M4T0TEBWUPLM"
    "NHweUc33AW00iQhOl3kcdxJ8AJU4QSRdZKsy/yJJ1FapYWGs6UxFosOZ9qwh8YPeRCsVsm8WKsHSV+Gxdzir/irvpNrs4eDraQS33RCTYh9ev8"
    "GrfpbIL1DFM8YcPBZZKNt2xQGVbHloyoqdSNOY75RBI5K0w3JFMpkX9ztkRoXManouj0u/1h2OuF3eIQePm1otrdjdfA2tDPsBf2y12k4kqrjZ"
    "kFuGGNeJjO1N1UBKuA4BMZ/JjkPKZB9wDMHYBz/Yv9B2cV5NA="
)
OPTIONAL_FILE = (
    "eNp9k9FqnEAUho/uVgy0Fw3MoCBFBrK0YGR3G5YQ9qK960Uu0l42bGXMTJoBnbU6hizLQh4gz9An6FP0Oo+T69LR1UTDEm88/uf/z3dG8ezztw"
    "kCdIqOA2TpwkI2wMgxAcAy4I3xds/AAXQu7ZmjTx3zO1WZB6/g4evfO0OXf37f1/c2YLrzL1ZxccVTioaAhujWQKZjCqbrA9N5zXgirnnOWUTV"
    "wf7p3b7n1UFsuZ4bjGwPDV0EbpVAJrawxN9dwPbcsc0G4dgtDAO4HqqWrHqjuM32IPWUHzjWU2I9pV1YV80RsNmdgu8NbGnBsTIqGS2cf4M1uV"
    "gmZSojIRm/4QU58c/X5FLwhEWSplw/yzJJAp+kXFFGFX1S+n1ZptkqUqus0kihcqLFLedRTcUNZ4dCKv6T52Sz0I4tfheXCEZe4jb9PlfPnh3t"
    "IG/1TeA/h3Rf58u4584+WGe4EimfHZ2nxWLHBq2hOXbOqVrmurEmiYhzmq8q0yUtVEbzXyWvERpXiKWsOtPxdBZOJuG4OgSpv1bUeXeLJ2An9D"
    "GchNPtLrkSSqu9zAacsEM8zFbqain9ZoD/iPTfx6VImD/+AMMBwJn+0/4Dkmnk1A=="
)
# The first count is pruned by the bounds, and the second is not.
COUNT_QUERIES = [
    "SELECT count(*) FROM deliveries WHERE delivered_at < '2000-01-01'",
    "SELECT count(*) FILTER (WHERE delivered_at < '2000-01-01') FROM deliveries",
]


def fetch_value(cluster, sql):
    try:
        return cluster.fetch_value(sql)
    except psycopg.Error as error:
        return f"error {error.sqlstate}"


def run_cases(directory):
    data = directory / "data"
    data.mkdir()
    content = OPTIONAL_FILE if "--control" in sys.argv else REQUIRED_FILE
    (data / "deliveries.parquet").write_bytes(zlib.decompress(base64.b64decode(content)))
    with Cluster(ClusterConfig(data=data, worker_count=1), directory / "state") as cluster:
        minimum = fetch_value(cluster, "SELECT min(delivered_at)::text FROM deliveries")
        counts = [fetch_value(cluster, sql) for sql in COUNT_QUERIES]
    print(f"minimum: expected 2024-01-01 00:00:00 or error 22008, got {minimum}")
    print(f"counts with and without pruning: expected equal counts or error 22008, got {counts}")
    return minimum in ("2024-01-01 00:00:00", "error 22008") and (
        counts[0] == counts[1] or "error 22008" in counts
    )


if __name__ == "__main__":
    try:
        with tempfile.TemporaryDirectory() as path:
            status = 0 if run_cases(Path(path)) else 1
    except Exception:
        traceback.print_exc()
        status = 2
    sys.exit(status)
