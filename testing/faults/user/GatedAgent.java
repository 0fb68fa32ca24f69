import io.tandemlog.client.TandemClient;
import io.tandemlog.examples.Agent;
import java.io.File;
import java.util.concurrent.locks.LockSupport;

/** Runs the example agent on inbox/1, with the same arguments and replies as host.py. */
public class GatedAgent {
  public static void main(String[] arguments) {
    try (TandemClient client = TandemClient.connect(arguments[0])) {
      Agent agent = Agent.start(client, "inbox/1", text -> answerInput(text, arguments[1])).join();
      System.out.println("joined");
      agent.whenFenced().join();
    }
  }

  private static String answerInput(String text, String gateFile) {
    while (!new File(gateFile).exists()) {
      LockSupport.parkNanos(50_000_000);
    }
    return text;
  }
}
