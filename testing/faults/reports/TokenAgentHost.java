import io.tandemlog.client.TandemClient;
import io.tandemlog.examples.Agent;

/** Runs the example agent with a token for 4 s. The arguments are SERVERS TOKEN INBOX. */
public class TokenAgentHost {
  public static void main(String[] arguments) throws InterruptedException {
    try (TandemClient client =
        TandemClient.builder().servers(arguments[0]).token(arguments[1]).connect()) {
      Agent agent = Agent.start(client, arguments[2], text -> text).join();
      agent
          .whenFenced()
          .whenComplete((result, error) -> System.out.println("the Java agent ended: " + error));
      Thread.sleep(4000); // The client stays open, as it does for the other agents of a host.
    }
  }
}
