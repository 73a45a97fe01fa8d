import java.math.BigDecimal;
import java.sql.*;
import java.util.*;

/** Uses a node as a dashboard would, through the real JDBC driver, and prints what it sees. */
public class Jdbc {
    public static void main(String[] arguments) throws Exception {
        try (Connection connection = DriverManager.getConnection(arguments[0], "admin", System.getenv("PGPASSWORD"))) {
            DatabaseMetaData about = connection.getMetaData();
            print("schemas", about.getSchemas(), "TABLE_SCHEM");
            print("tables", about.getTables(null, "public", "kind%", new String[] {"TABLE"}), "TABLE_NAME", "TABLE_TYPE");
            print("columns", about.getColumns(null, null, "kinds", "%"), "COLUMN_NAME", "TYPE_NAME", "DATA_TYPE");
            print("size", about.getColumns(null, null, "kinds", "price"), "COLUMN_SIZE", "DECIMAL_DIGITS");
            print("keys", about.getPrimaryKeys(null, "public", "kinds"), "COLUMN_NAME");
            print("foreign", about.getImportedKeys(null, "public", "kinds"), "FKCOLUMN_NAME");
            print("indexes", about.getIndexInfo(null, "public", "kinds", false, true), "INDEX_NAME");
            System.out.println("session " + connection.isValid(60) + " " + connection.getSchema());

            // From its fifth use, a statement is prepared on the server, and its results are binary.
            String sql = "SELECT price, seen, ratio FROM kinds WHERE id = ? AND price <= ? AND seen > ? AND day >= ? AND name <> ?";
            PreparedStatement prepared = connection.prepareStatement(sql);
            System.out.println("described " + prepared.getMetaData().getColumnTypeName(1));
            for (int use = 0; use < 8; use++) {
                prepared.setInt(1, 1);
                prepared.setBigDecimal(2, new BigDecimal("12345678901234567.89"));
                prepared.setTimestamp(3, Timestamp.valueOf("2026-12-01 08:30:00"));
                prepared.setDate(4, java.sql.Date.valueOf("2026-12-01"));
                prepared.setString(5, "'; --");
                ResultSet row = prepared.executeQuery();
                row.next();
                System.out.println("row " + row.getBigDecimal(1) + " " + row.getTimestamp(2) + " " + row.getDouble(3));
            }

            connection.setAutoCommit(false);
            Statement fetching = connection.createStatement();
            fetching.setFetchSize(1000);
            long sum = 0;
            for (ResultSet rows = fetching.executeQuery("SELECT id FROM endless WHERE id < 25000"); rows.next(); ) {
                sum += rows.getLong(1);
            }
            connection.commit();
            System.out.println("sum " + sum);

            fetching.setQueryTimeout(1);
            try {
                fetching.executeQuery(arguments[1]);
            } catch (SQLException error) {
                System.out.println("cancelled " + error.getSQLState());
            }
        }
    }

    static void print(String label, ResultSet rows, String... columns) throws SQLException {
        List<String> cells = new ArrayList<>();
        while (rows.next()) {
            for (String column : columns) {
                cells.add(rows.getString(column));
            }
        }
        System.out.println(label + " " + cells);
    }
}
