package io.tandemlog.simulator.scenarios;

import static io.tandemlog.simulator.scenarios.Scenario.STEP_NANOS;
import static org.assertj.core.api.Assertions.assertThat;

import io.tandemlog.client.Position;
import io.tandemlog.client.TandemClient;
import io.tandemlog.protocol.CommitStatus;
import io.tandemlog.server.kernel.security.Tokens;
import io.tandemlog.simulator.cluster.ClusterSettings;
import io.tandemlog.simulator.cluster.SimulatedNode;
import io.tandemlog.simulator.scenarios.RawClient.Commit;
import io.tandemlog.simulator.scenarios.RawClient.Result;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Two clients have one client id, as after a machine was cloned. Neither gets the other's result.
 */
class ReusedIdTest {
  private static final Result EXPIRED = new Result(CommitStatus.EXPIRED, List.of());

  private final ClusterSettings settings = ClusterSettings.createDefault(4, 4);
  private final Scenario scenario =
      Scenario.startWithSecret(1, Scenario.changeSettings(settings, 1, settings.storage()));
  private final SimulatedNode senderLeader = scenario.cluster.getNode(0);
  private final SimulatedNode receiverLeader = scenario.cluster.getNode(1);
  private final SimulatedNode gateway = scenario.cluster.getNode(2);
  private final SimulatedNode otherGateway = scenario.cluster.getNode(3);
  private final String sender = scenario.findStream(senderLeader, "sender");
  private final String receiver = scenario.findStream(receiverLeader, "receiver");
  private final RawClient client = new RawClient(scenario, gateway);

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void otherContentDoesNotGetAFinishedResult(int submitShiftMillis) {
    client.commit(Commit.of(1, "original", sender, receiver));
    scenario.cluster.waitUntilQuiescent();
    client.shiftSubmitTime(Duration.ofMillis(submitShiftMillis));

    assertThat(client.commit(Commit.of(1, "clone", sender, receiver))).isEqualTo(EXPIRED);
    assertThat(scenario.readTexts(receiver)).containsExactly("original");
  }

  @Test
  void otherContentDoesNotGetOrDisturbAPendingResult() {
    Commit original = Commit.of(1, "original", sender, receiver);
    scenario.holdMessages(receiverLeader, senderLeader);
    client.sendCommit(original);
    scenario.runFor(STEP_NANOS);

    assertThat(sendCloneAndHeal(otherGateway)).isEqualTo(EXPIRED);
    assertThat(client.commit(original)).isEqualTo(Result.ofCommitted(0L, 0L));
  }

  /**
   * Connections take a gateway's loops in turn, so one of the counts reaches the original's loop.
   */
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void gatewayDoesNotRelayADelayedResultToOtherContent(int reconnectCount) {
    scenario.holdMessages(senderLeader, gateway);
    client.sendCommit(Commit.of(1, "original", sender, receiver));
    scenario.runFor(STEP_NANOS / 4);
    for (int i = 0; i < reconnectCount; i++) {
      client.connectTo(gateway);
    }

    assertThat(sendCloneAndHeal(gateway)).isEqualTo(EXPIRED);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void otherContentDoesNotGetADuplicateFromAParticipant(int submitShiftMillis) {
    client.commit(Commit.of(1, "original", receiver).withKey("key"));
    assertThat(client.commit(Commit.of(2, "original", receiver).withKey("key")).status())
        .isEqualTo(CommitStatus.DUPLICATE);
    client.shiftSubmitTime(Duration.ofMillis(submitShiftMillis));

    assertThat(client.commit(Commit.of(2, "clone", sender, receiver))).isEqualTo(Result.ABORTED);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void otherContentOfTheSameMicrosecondDoesNotGetADuplicate(boolean restartsLeader) {
    Commit repeat = Commit.of(2, "original", sender).withKey("key");
    client.commit(Commit.of(1, "original", sender).withKey("key"));
    client.commit(repeat);
    if (restartsLeader) {
      senderLeader.kill();
      senderLeader.start();
    }

    assertThat(client.commit(Commit.of(2, "clone", sender))).isEqualTo(EXPIRED);
    assertThat(client.commit(repeat).status()).isEqualTo(CommitStatus.DUPLICATE);
  }

  @Test
  void successorDoesNotOvertakeARefusedTransaction() {
    client.commit(Commit.of(1, "original", sender));

    client.sendCommit(Commit.of(1, "first", sender));

    assertThat(client.commit(Commit.of(2, "second", sender).withPredecessor()))
        .isEqualTo(Result.ABORTED);
    assertThat(scenario.readTexts(sender)).containsExactly("original");
  }

  /** The leader has not seen the clone's first transaction, which was lost or refused earlier. */
  @ParameterizedTest
  @CsvSource({"false, false", "false, true", "true, false", "true, true"})
  void successorCommitsOnlyAfterItsOwnPredecessor(boolean isClone, boolean restartsLeader) {
    client.commit(Commit.of(1, "original", sender));
    if (restartsLeader) {
      scenario.restartNode(senderLeader);
      scenario.cluster.waitUntilQuiescent();
    }
    client.shiftSubmitTime(Duration.ofMillis(isClone ? 1 : 0));

    assertThat(client.commitWithPreviousSubmitTime(Commit.of(2, "second", sender)))
        .isEqualTo(isClone ? Result.ABORTED : Result.ofCommitted(1L));
  }

  @Test
  void successorOvertakesNoRefusedTransactionOfTheSameMicrosecondAfterALeaderChange() {
    client.commit(Commit.of(1, "original", sender));
    assertThat(client.commit(Commit.of(1, "first", sender))).isEqualTo(EXPIRED);
    senderLeader.kill();
    senderLeader.start();
    scenario.cluster.waitUntilQuiescent();

    assertThat(client.commitWithPreviousSubmitTime(Commit.of(2, "second", sender)))
        .isEqualTo(Result.ABORTED);
  }

  /** The successor crosses the answer to a transmission that the leader has lost. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void successorOvertakesNoLostTransactionOfTheSameMicrosecond(boolean isClone) {
    client.commit(Commit.of(1, "original", sender));
    Commit lost = Commit.of(1, isClone ? "first" : "original", sender);
    senderLeader.getProcess().pause();
    client.sendCommit(lost);
    scenario.runFor(STEP_NANOS / 4);
    scenario.restartNode(senderLeader);
    assertThat(client.awaitResult(lost).status()).isEqualTo(CommitStatus.RESEND);
    scenario.cluster.waitUntilQuiescent();

    assertThat(client.commit(Commit.of(2, "second", sender).withPredecessor()))
        .isEqualTo(isClone ? Result.ABORTED : Result.ofCommitted(1L));
  }

  @Test
  void successorOvertakesNoTransactionOfTheSameMicrosecondThatItsGatewayRefused() {
    client.commit(Commit.of(1, "original", sender));
    senderLeader.kill();
    scenario.runFor(STEP_NANOS);
    Commit refused = Commit.of(1, "first", sender);
    client.sendCommit(refused);
    assertThat(client.awaitResult(refused).status()).isEqualTo(CommitStatus.REFUSED);
    senderLeader.start();
    scenario.cluster.waitUntilQuiescent();

    assertThat(client.commit(Commit.of(2, "second", sender).withPredecessor()))
        .isEqualTo(Result.ABORTED);
  }

  @Test
  void otherTokenLearnsNoOffset() {
    client.commit(Commit.of(1, "original", sender, receiver));
    client.setCredential(createToken("other"));
    client.connectTo(otherGateway);
    String stream = scenario.findStream(senderLeader, "other");

    assertThat(client.commit(Commit.of(1, "probe", stream))).isEqualTo(Result.ofCommitted(0L));
    assertThat(scenario.readTexts(stream)).containsExactly("probe");
  }

  @Test
  void otherTokenDoesNotFinishTheSequencesOfAClient() {
    String ownToken = createToken("own");
    client.setCredential(createToken("other"));
    client.connectTo(otherGateway);
    client.commit(Commit.of(100, "other", sender).withEarlierSequencesFinished());
    client.setCredential(ownToken);
    client.connectTo(gateway);

    assertThat(client.commit(Commit.of(1, "own", sender))).isEqualTo(Result.ofCommitted(1L));
  }

  @Test
  void clientOfATokenKeepsItsIdAcrossGatewaysAndRestarts() {
    Commit commit = Commit.of(1, "once", sender);
    client.setCredential(createToken("own"));
    client.connectTo(gateway);
    client.commit(commit);
    createToken("own");
    otherGateway.kill();
    otherGateway.start();
    scenario.cluster.waitUntilQuiescent();
    client.connectTo(otherGateway);

    assertThat(client.commit(commit)).isEqualTo(Result.ofCommitted(0L));
  }

  @Test
  void clientOfATokenReportsTheIdOfItsRecords() {
    TandemClient holder = scenario.connectClient(gateway, createToken("own"));
    scenario.commit(holder, Scenario.appendToAll("record", sender));
    List<Long> clientIds = new ArrayList<>();

    scenario.cluster.waitFor(
        holder.read(
            List.of(sender),
            Position.earliest(),
            1,
            record -> clientIds.add(record.getClientId())));

    assertThat(clientIds).containsExactly(holder.getClientId());
  }

  private String createToken(String name) {
    String token = "tdm_" + name;
    String arguments =
        "{\"name\":\"%s\",\"sha256\":\"%s\",\"grants\":[\"append,read,sender:\"]}"
            .formatted(name, Tokens.hashToken(token));
    scenario.cluster.waitFor(scenario.connectClient().admin("token.create", arguments));
    return token;
  }

  private Result sendCloneAndHeal(SimulatedNode cloneGateway) {
    Commit clone = Commit.of(1, "clone", sender, receiver);
    client.connectTo(cloneGateway);
    client.sendCommit(clone);
    scenario.runFor(STEP_NANOS / 4);
    scenario.network.heal();
    return client.awaitOutcome(clone);
  }
}
