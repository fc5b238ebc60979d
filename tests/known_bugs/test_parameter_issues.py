"""Known issues of parameters."""

import adbc_driver_flightsql.dbapi as flight_sql
import pyarrow as pa
from known_issues import check_equal, deterministic_issue


@deterministic_issue
def test_time_parameter_of_flight_sql_has_a_type(empty_cluster):
    """Arrow's JDBC driver binds a value only in the described type."""
    url = f"grpc://127.0.0.1:{empty_cluster.coordinators[0].flight_port}"
    with flight_sql.connect(url, autocommit=True) as client, client.cursor() as cursor:
        check_equal(cursor.adbc_prepare("SELECT $1::timestamp").types, [pa.timestamp("us")])
