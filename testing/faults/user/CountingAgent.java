import io.tandemlog.client.TandemClient;
import io.tandemlog.examples.Agent;

/** Runs the example agent on inbox/1, and prints each call. Usage: CountingAgent SERVERS */
public class CountingAgent {
  public static void main(String[] arguments) {
    try (var client = TandemClient.connect(arguments[0])) {
      Agent.start(client, "inbox/1", CountingAgent::answerInput).join().whenFenced().join();
    }
  }

  private static String answerInput(String text) {
    System.out.println("call");
    return text;
  }
}
