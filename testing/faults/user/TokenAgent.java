import io.tandemlog.client.TandemClient;
import io.tandemlog.examples.Agent;

/** Runs the example agent on inbox/1. Usage: TokenAgent SERVERS TOKEN */
public class TokenAgent {
  public static void main(String[] arguments) {
    try (var client = TandemClient.builder().servers(arguments[0]).token(arguments[1]).connect()) {
      Agent.start(client, "inbox/1", text -> text).join().whenFenced().join();
    }
  }
}
