import java.math.BigDecimal;
import java.sql.*;

/** Prints what the JDBC driver reads from the server at the URL in the first argument. */
public class JdbcClient {
    static void print(String label, ResultSet rows, String... columns) throws SQLException {
        StringBuilder line = new StringBuilder(label + ":");
        while (rows.next()) {
            for (String column : columns) line.append(" ").append(rows.getString(column));
            line.append(";");
        }
        System.out.println(line);
    }

    public static void main(String[] arguments) throws SQLException {
        try (Connection connection = DriverManager.getConnection(arguments[0])) {
            DatabaseMetaData metadata = connection.getMetaData();
            print("catalogs", metadata.getCatalogs(), "TABLE_CAT");
            print("schemas", metadata.getSchemas(), "TABLE_SCHEM");
            print("tables", metadata.getTables(null, "public", "%", null), "TABLE_NAME", "TABLE_TYPE");
            print("columns", metadata.getColumns(null, "public", "shipments", "%i%"),
                "COLUMN_NAME", "TYPE_NAME", "DECIMAL_DIGITS");
            print("primary keys", metadata.getPrimaryKeys(null, "public", "shipments"), "COLUMN_NAME");
            print("foreign keys", metadata.getImportedKeys(null, "public", "shipments"), "FK_NAME");
            print("indexes", metadata.getIndexInfo(null, "public", "shipments", false, true), "INDEX_NAME");
            print("functions", metadata.getFunctions(null, "public", "%"), "FUNCTION_NAME");
            System.out.println("types: " + metadata.getTypeInfo().next());
            System.out.println("session: " + connection.getSchema() + " " + connection.getTransactionIsolation());

            // From its sixth execution the driver names the statement, and switches to binary values.
            PreparedStatement lookup = connection.prepareStatement(
                "SELECT * FROM shipments WHERE id = ? AND price = ? AND shipped_on = ? AND scanned_at > ?");
            for (int execution = 0; execution < 7; execution++) {
                lookup.setInt(1, 1);
                lookup.setBigDecimal(2, new BigDecimal("12.5"));
                lookup.setDate(3, Date.valueOf("2026-03-01"));
                lookup.setTimestamp(4, Timestamp.valueOf("2026-02-01 00:00:00"));
                print("lookup", lookup.executeQuery(), "price", "shipped_on", "weight");
            }

            // The driver reuses a named statement's description, and prepares it again if the server asks.
            PreparedStatement replaced = connection.prepareStatement("SELECT * FROM replaced");
            for (String columns : new String[] {"1::bigint a, 2::bigint b", "12.5::float8 a, 2::bigint b"}) {
                connection.createStatement().execute("CREATE OR REPLACE VIEW replaced AS SELECT " + columns);
                for (int execution = 0; execution < 7; execution++) print("replaced", replaced.executeQuery(), "a");
            }
            connection.createStatement().execute("DROP VIEW replaced");

            connection.setAutoCommit(false);
            Statement statement = connection.createStatement();
            statement.setFetchSize(7000);
            ResultSet rows = statement.executeQuery("SELECT value FROM numbers");
            long sum = 0;
            while (rows.next()) sum += rows.getLong(1);
            System.out.println("sum: " + sum + " " + rows.getMetaData().getColumnTypeName(1));
            connection.commit();
        }
    }
}
