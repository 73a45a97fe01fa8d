import java.sql.DriverManager;

/** Runs one prepared statement for each byte of its input, and prints the column kg. */
public class Prepared {
    public static void main(String[] given) throws Exception {
        var statement = DriverManager.getConnection(given[0], "admin", given[1]).prepareStatement(given[2]);
        while (System.in.read() > 0) {
            try (var rows = statement.executeQuery()) {
                rows.next();
                System.out.println(rows.getDouble("kg"));
            }
        }
    }
}
