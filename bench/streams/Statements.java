import java.io.BufferedReader;
import java.io.InputStreamReader;
import java.util.HashMap;
import org.apache.flink.configuration.Configuration;
import org.apache.flink.table.api.EnvironmentSettings;
import org.apache.flink.table.api.TableEnvironment;

/** Runs each line of its input as Flink SQL, to its end, in this one JVM. The arguments are settings, as name=value. */
public class Statements {
    public static void main(String[] arguments) throws Exception {
        var settings = new HashMap<String, String>();
        for (String argument : arguments) {
            String[] parts = argument.split("=", 2);
            settings.put(parts[0], parts[1]);
        }
        var streaming = EnvironmentSettings.newInstance().inStreamingMode();
        var tables = TableEnvironment.create(streaming.withConfiguration(Configuration.fromMap(settings)).build());
        var input = new BufferedReader(new InputStreamReader(System.in));
        for (String statement; (statement = input.readLine()) != null; ) {
            tables.executeSql(statement).await();
            System.out.println("done");
        }
    }
}
