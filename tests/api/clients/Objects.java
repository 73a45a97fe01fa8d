import java.sql.DriverManager;

/** Prints a query's first value, read as a tool does that knows nothing of its type. */
public class Objects {
    public static void main(String[] given) throws Exception {
        var rows = DriverManager.getConnection(given[0], "admin", given[1]).createStatement().executeQuery(given[2]);
        rows.next();
        System.out.println(rows.getObject(1));
    }
}
