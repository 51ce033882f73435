import java.io.BufferedReader;
import java.io.InputStreamReader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;

import mobile.Balance;
import mobile.Config;
import mobile.Mobile;
import mobile.Session;
import mobile.Settings;
import mobile.Statistics;
import mobile.Title;

/** Drives the generated binding of package mobile as an app would. scripts/run-java-peer.sh describes its interface. */
public final class JavaPeer {
    public static void main(String[] arguments) {
        // A Go thread that has called Java stays attached, and would keep the JVM alive.
        try {
            runPeer(arguments);
            System.exit(0);
        } catch (Exception error) {
            error.printStackTrace();
            System.exit(1);
        }
    }

    private static void runPeer(String[] arguments) throws Exception {
        Map<String, String> options = new HashMap<>();
        for (String argument : arguments) {
            String[] parts = argument.split("=", 2);
            options.put(parts[0], parts[1]);
        }
        Config config = new Config();
        config.setGatewayURL(options.get("gatewayUrl"));
        config.setCertificateAuthority(Files.readString(Path.of(options.get("caFile"))));
        config.setPublisherKey(options.get("publisherKey"));
        config.setAccount(options.get("account"));
        config.setStateDirectory(options.get("directory"));
        config.setCacheDirectory(options.get("directory"));
        Session session = Mobile.start(config, () -> options.get("loginToken"));
        Settings settings = new Settings();
        settings.setUpload(Boolean.parseBoolean(options.get("upload")));
        session.setSettings(settings);
        String url = session.open(new Title(options.get("title"), options.get("titleUrl")));

        ScheduledExecutorService timer = Executors.newSingleThreadScheduledExecutor();
        timer.scheduleAtFixedRate(() -> printStatus(url, session.getStatistics()), 0, 250, TimeUnit.MILLISECONDS);
        BufferedReader input = new BufferedReader(new InputStreamReader(System.in));
        Balance shown = null;
        for (String line; (line = input.readLine()) != null; ) {
            String[] words = line.split(" ");
            try {
                switch (words[0]) {
                    case "metered" -> session.setMetered(Boolean.parseBoolean(words[1]));
                    case "background" -> session.setBackground(Boolean.parseBoolean(words[1]));
                    case "balance" -> shown = session.getBalance();
                    case "spend" -> session.spend(shown, words[1], Long.parseLong(words[2]));
                    default -> throw new IllegalArgumentException("unknown command " + line);
                }
                System.out.println("{\"reply\":\"" + (words[0].equals("balance") ? "cash " + shown.getCash() : "ok") + "\"}");
            } catch (Exception error) {
                System.err.println(line + ": " + error.getMessage());
                System.out.println("{\"reply\":\"error " + Mobile.findErrorCode(error) + "\"}");
            }
        }
        timer.shutdown();
        printStatus(url, session.getStatistics());
        session.close();
    }

    private static void printStatus(String url, Statistics statistics) {
        System.out.println(String.format(
            "{\"url\":\"%s\",\"connected\":%b,\"peers\":%d,\"peer_bytes\":%d,\"origin_bytes\":%d,\"uploaded_bytes\":%d,\"spent\":%d,\"earned\":%d}",
            url, statistics.getConnected(), statistics.getPeerCount(), statistics.getPeerBytes(), statistics.getOriginBytes(),
            statistics.getUploadedBytes(), statistics.getSpent(), statistics.getEarned()));
    }
}
