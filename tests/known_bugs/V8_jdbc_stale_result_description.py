"""A JDBC PreparedStatement decodes rows with a stale description after its table is replaced.

From its fifth execution, pgjdbc uses a named statement, omits Describe, and reuses the RowDescription that an earlier
Describe of the *portal* returned. PostgreSQL answers 0A000 ("cached plan must not change result type") if the columns
have changed since Parse. Each execution must return the right values or fail.

Exit status: 1 if a value is wrong, 0 if none is, 2 if the set-up failed. `--control` keeps the table's columns.
"""

import subprocess
import sys
import tempfile
from pathlib import Path

from harness.cluster import Cluster, ClusterConfig

JDBC_JAR = "/usr/share/java/postgresql.jar"
JAVA_SOURCE = """
import java.sql.*;

public class Client {
    static String readRow(PreparedStatement statement, String[] columnNames) throws SQLException {
        statement.setInt(1, 1);
        try (ResultSet rows = statement.executeQuery()) {
            rows.next();
            StringBuilder text = new StringBuilder();
            for (String name : columnNames) text.append(name + "=" + rows.getDouble(name) + " ");
            return text.toString().trim();
        }
    }

    public static void main(String[] arguments) throws Exception {
        try (Connection reader = DriverManager.getConnection(arguments[0]);
             Connection writer = DriverManager.getConnection(arguments[0])) {
            String[] columnNames = arguments[4].split(",");
            writer.createStatement().execute("CREATE OR REPLACE TABLE totals AS " + arguments[1]);
            PreparedStatement statement = reader.prepareStatement(arguments[3]);
            for (int index = 0; index < 8; index++) readRow(statement, columnNames);
            writer.createStatement().execute("CREATE OR REPLACE TABLE totals AS " + arguments[2]);
            try {
                System.out.println(readRow(statement, columnNames));
            } catch (SQLException error) {
                System.out.println("error " + error.getSQLState());
            }
        }
    }
}
"""
# Name, the table's first query, its second query, the prepared query, the columns read, and the expected values.
CASES = [
    (
        "bigint becomes double precision",
        "SELECT 1 AS id, 10::bigint AS weight",
        "SELECT 1 AS id, 12.5::float8 AS weight",
        "SELECT weight FROM totals WHERE id = ?",
        "weight",
        "weight=12.5",
    ),
    (
        "bigint becomes numeric",
        "SELECT 1 AS id, 10::bigint AS weight",
        "SELECT 1 AS id, 0::numeric(10, 2) AS weight",
        "SELECT weight FROM totals WHERE id = ?",
        "weight",
        "weight=0.0",
    ),
    (
        "two columns of one type change positions",
        "SELECT 1 AS id, 100 AS revenue, 7 AS cost",
        "SELECT 1 AS id, 7 AS cost, 100 AS revenue",
        "SELECT * FROM totals WHERE id = ?",
        "revenue,cost",
        "revenue=100.0 cost=7.0",
    ),
]


def main() -> int:
    is_control, wrong_count = "--control" in sys.argv, 0
    with tempfile.TemporaryDirectory() as name, Cluster(ClusterConfig(), Path(name)) as cluster:
        source = Path(name, "Client.java")
        source.write_text(JAVA_SOURCE)
        url = f"jdbc:postgresql://127.0.0.1:{cluster.port}/plimsoll?user=analyst"
        for title, first_sql, second_sql, query, column_names, expected in CASES:
            arguments = [url, second_sql if is_control else first_sql, second_sql, query, column_names]
            command = ["java", "-cp", JDBC_JAR, str(source), *arguments]
            actual = subprocess.run(command, capture_output=True, text=True, check=True).stdout.strip()
            is_right = actual == expected or (actual == "error 0A000" and not is_control)
            wrong_count += not is_right
            print(
                f"{'ok' if is_right else 'WRONG'}: {title}: expected {expected} or error 0A000, got {actual}"
            )
    return 1 if wrong_count else 0


if __name__ == "__main__":
    try:
        sys.exit(main())
    except Exception as error:
        print(f"set-up failed: {error!r} {getattr(error, 'stderr', '')}")
        sys.exit(2)
