import io.tandemlog.client.TandemClient;
import io.tandemlog.examples.Agent;

/** Runs the example Agent. Usage: SizedAgent SERVERS INBOX ANSWER_BYTES [stay] */
public class SizedAgent {
  public static void main(String[] arguments) throws Exception {
    int answerBytes = Integer.parseInt(arguments[2]);
    try (var client = TandemClient.connect(arguments[0])) {
      var agent = Agent.start(client, arguments[1], text -> "a".repeat(answerBytes)).join();
      System.out.println("started");
      if (arguments.length > 3) {
        agent.whenFenced().whenComplete((unused, error) -> System.out.println("ended " + error));
        Thread.sleep(600_000);
      }
      agent.whenFenced().join();
    }
  }
}
