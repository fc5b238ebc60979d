"""After a table's column changes type, a JDBC statement with a Timestamp parameter fails on every later execution.

The server answers 0A000 "cached plan must not change result type" without PostgreSQL's routine field,
`RevalidateCachedQuery`, by which pgjdbc knows to prepare again. Even a new PreparedStatement of the same connection
fails, because the driver caches by text. Against PostgreSQL 15 no execution fails.

Exit status: 1 if the last execution fails, 0 if it succeeds, 2 if the set-up failed. `--control` keeps the type.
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
    static String readWeight(Connection connection) {
        try (PreparedStatement statement = connection.prepareStatement("SELECT weight FROM totals WHERE day < ?")) {
            statement.setTimestamp(1, Timestamp.valueOf("2030-01-01 00:00:00"));
            ResultSet rows = statement.executeQuery();
            rows.next();
            return String.valueOf(rows.getDouble(1));
        } catch (SQLException error) {
            return "error " + error.getSQLState();
        }
    }

    public static void main(String[] arguments) throws Exception {
        try (Connection reader = DriverManager.getConnection(arguments[0]);
             Connection writer = DriverManager.getConnection(arguments[0])) {
            String sql = "DROP TABLE IF EXISTS totals; CREATE TABLE totals AS SELECT date '2024-01-01' AS day, 10::%s AS weight";
            writer.createStatement().execute(String.format(sql, "integer"));
            for (int index = 0; index < 8; index++) readWeight(reader);
            writer.createStatement().execute(String.format(sql, arguments[1]));
            for (int index = 0; index < 5; index++) System.out.println(readWeight(reader));
        }
    }
}
"""


def main() -> int:
    with tempfile.TemporaryDirectory() as name, Cluster(ClusterConfig(), Path(name)) as cluster:
        source = Path(name, "Client.java")
        source.write_text(JAVA_SOURCE)
        url = f"jdbc:postgresql://127.0.0.1:{cluster.port}/plimsoll?user=analyst"
        command = [
            "java",
            "-cp",
            JDBC_JAR,
            str(source),
            url,
            "integer" if "--control" in sys.argv else "bigint",
        ]
        actual = subprocess.run(command, capture_output=True, text=True, check=True).stdout.splitlines()
    print(f"expected 10.0, at the latest from the second execution, got {actual}")
    return 0 if set(actual[1:]) == {"10.0"} else 1


if __name__ == "__main__":
    try:
        sys.exit(main())
    except Exception as error:
        print(f"set-up failed: {error!r} {getattr(error, 'stderr', '')}")
        sys.exit(2)
