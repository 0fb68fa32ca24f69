package io.tandemlog.server.control.bootstrap;

import io.tandemlog.protocol.ErrorCode;
import io.tandemlog.server.control.command.CommandException;
import io.tandemlog.server.control.command.CommandHandler;
import io.tandemlog.server.control.command.JsonObject;
import io.tandemlog.server.control.context.NodeServices;
import io.tandemlog.server.control.disk.DiskNotNeededException;
import io.tandemlog.server.kernel.AdminService;
import io.tandemlog.server.kernel.NodeLoop;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The behaviour of a node whose data cannot be opened at all. The data may be a partition's last
 * copy, and an operator may be able to restore the missing file. So it stays in place until a
 * member of its cluster reports that every group has a caught-up majority without this node.
 */
public final class UnusableDisk implements CommandHandler {
  private static final Logger LOGGER = LoggerFactory.getLogger(UnusableDisk.class);
  private static final long RETRY_NANOS = TimeUnit.SECONDS.toNanos(1);

  private final NodeServices services;
  private final NodeLoop loop;
  private final String problem;
  private final ContactQueue contacts;
  private boolean hasReportedOutage;

  public UnusableDisk(NodeServices services, String cause) {
    this.services = services;
    loop = services.getControlLoop();
    problem =
        "the data of "
            + services.self().address()
            + " cannot be opened: "
            + cause
            + (services.cluster().isKnown()
                ? ""
                : "; its cluster is unknown, so a rebuild needs --cluster-id");
    contacts = new ContactQueue(services);
  }

  /** Waits until the data can be set aside. */
  public void start() {
    LOGGER.error(
        "{}. Restore the file and restart the node, or wait: it moves its data aside and is rebuilt once every partition has a majority without it",
        problem);
    awaitQuarantine();
  }

  /**
   * Ends one round of the wait after a read outage. {@code restart} gets true if a member reports
   * that the unreadable data is not needed, and otherwise false after a delay.
   */
  public void awaitNextAttempt(Consumer<Boolean> restart) {
    if (!hasReportedOutage) {
      hasReportedOutage = true;
      LOGGER.error(
          "{}. The node starts once the reads succeed, or once every partition has a majority without it. If the errors are permanent, replace the file by a copy with zeros for its unreadable blocks",
          problem);
    }
    askNextMember(() -> restart.accept(true), () -> restart.accept(false));
  }

  @Override
  public void executeCommand(String command, JsonObject arguments, AdminService.Reply reply) {
    // With this code a client tries its other servers, instead of retrying here.
    throw new CommandException(ErrorCode.NOT_INITIALIZED, problem);
  }

  /** Adds the address of a possible member. */
  public void addAddress(String address) {
    contacts.addAddress(address);
  }

  private void awaitQuarantine() {
    askNextMember(
        () -> {
          throw new DiskNotNeededException(problem);
        },
        this::awaitQuarantine);
  }

  private void askNextMember(Runnable onNotNeeded, Runnable retry) {
    String address = contacts.takeAddress();
    if (address == null) {
      loop.schedule(RETRY_NANOS, retry);
      return;
    }
    contacts.returnAddress(address);
    AdminCall.startCall(
        services,
        address,
        "safe-to-stop",
        new JsonObject().put("node", services.self().address()),
        answer -> {
          if (answer.getBoolean("safe")
              && JoinProtocol.getCluster(answer).equals(services.cluster())) {
            loop.execute(onNotNeeded);
          } else {
            loop.schedule(RETRY_NANOS, retry);
          }
        },
        _ -> loop.schedule(RETRY_NANOS, retry));
  }
}
