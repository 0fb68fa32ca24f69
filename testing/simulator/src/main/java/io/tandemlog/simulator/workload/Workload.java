package io.tandemlog.simulator.workload;

import static io.tandemlog.simulator.runtime.Scheduler.MILLISECOND;
import static io.tandemlog.simulator.runtime.Scheduler.SECOND;

import io.tandemlog.checker.history.Content;
import io.tandemlog.checker.history.History;
import io.tandemlog.checker.history.Outcome;
import io.tandemlog.checker.history.Request;
import io.tandemlog.checker.history.SeenState;
import io.tandemlog.checker.history.Start;
import io.tandemlog.client.ClientBuilder;
import io.tandemlog.client.Compression;
import io.tandemlog.client.FollowHandler;
import io.tandemlog.client.FollowOptions;
import io.tandemlog.client.Position;
import io.tandemlog.client.StreamRecord;
import io.tandemlog.client.StreamSummary;
import io.tandemlog.client.TandemClient;
import io.tandemlog.client.TandemException;
import io.tandemlog.client.Transaction;
import io.tandemlog.simulator.cluster.SimulatedClient;
import io.tandemlog.simulator.cluster.SimulatedCluster;
import io.tandemlog.simulator.cluster.SimulatedNode;
import io.tandemlog.simulator.runtime.Scheduler;
import io.tandemlog.simulator.workload.WorkloadSettings.Feature;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Issues random operations from several clients, in bursts. */
public final class Workload {
  /** Earlier calls can hold the buffer, or be dropped, after the faults have ended. */
  private static final Pattern EARLIER_CALL_ERROR =
      Pattern.compile("submission buffer is full|earlier transaction.* dropped");

  /** A client that fails fast reports an outage until its gateway has learned of the end. */
  private static final Pattern OUTAGE_ERROR =
      Pattern.compile("has no reachable leader|waits for an overdue vote|disk is nearly full");

  /** Longer than any run, so that an operation which never finishes is reported as such. */
  private static final Duration LONG_TIMEOUT = Duration.ofHours(1);

  private static final long UNLIMITED = Long.MAX_VALUE;
  private static final int MAX_PENDING_CALLS_PER_CLIENT = 100;
  private static final int MAX_FOLLOWS_PER_CLIENT = 8;
  private static final int MAX_PINNED_FOLLOWERS = 5;

  private final SimulatedCluster cluster;
  private final Scheduler scheduler;
  private final WorkloadSettings settings;
  private final RandomGenerator random;
  private final History history;
  private final ContentGenerator generator;
  private final Map<String, Long> counts = new TreeMap<>();
  private final List<RecordingClient> clients = new ArrayList<>();
  private final List<RecordingClient> pinnedFollowers = new ArrayList<>();
  private final List<RecordingClient> closedClients = new ArrayList<>();
  private final Map<Content, Map<Integer, Integer>> initialEpochs = new HashMap<>();
  private final List<TandemClient> stalledClients = new ArrayList<>();
  private final List<Content> keyedContents = new ArrayList<>();

  /** Follows every stream, so that few records are trimmed before anyone has seen them. */
  private final RecordingClient auditor;

  private int remainingDeleteCount;
  private int waitingProbeCount;
  private boolean isStopped;

  public Workload(SimulatedCluster cluster, WorkloadSettings settings) {
    this.cluster = cluster;
    this.settings = settings;
    scheduler = cluster.getScheduler();
    random = scheduler.splitRandom();
    history =
        new History(
            cluster.getSettings().data().keyWindow().toNanos() / 1000,
            () -> cluster.getScheduler().getNanos() / 1000);
    // Only a short clockPeriod ends within a run, and lets cluster time be corrected.
    if (cluster.getSettings().control().clockPeriod().toMinutes() == 0) {
      history.allowSlowTimestamps();
    }
    generator = new ContentGenerator(settings, random);
    remainingDeleteCount = settings.has(Feature.DELETE) ? 1 + settings.streamCount() / 8 : 0;
    auditor = createClient();
    for (int i = 0; i < settings.clientCount(); i++) {
      clients.add(createClient());
    }
    if (settings.has(Feature.TRIM)
        || settings.has(Feature.TRIM_AFTER_COMMIT)
        || settings.has(Feature.DELETE)
        || random.nextBoolean()) {
      generator.getStreams().forEach(stream -> auditStream(auditor, stream));
    }
    if (generator.isChosen(Feature.DELETE, 2)) {
      // This delete races the stream's first commit.
      clients.getFirst().delete(generator.pickStream());
    }
    if (settings.has(Feature.STALLED_CLIENT)) {
      startStalledClient();
    }
    if (settings.has(Feature.PINNED_FOLLOWERS)) {
      cluster.getNodes().stream().limit(MAX_PINNED_FOLLOWERS).forEach(this::startPinnedFollower);
    }
  }

  public History getHistory() {
    return history;
  }

  public Map<String, Long> getCounts() {
    return counts;
  }

  /** Returns the clients that are running. */
  public List<RecordingClient> getClients() {
    List<RecordingClient> allClients = new ArrayList<>(clients);
    allClients.add(auditor);
    return allClients;
  }

  /** Returns the running clients, and those whose process has outlived their {@code close}. */
  public List<RecordingClient> getRunningAndClosedClients() {
    return Stream.concat(getClients().stream(), closedClients.stream()).toList();
  }

  /** Issues bursts, {@code meanGapNanos} apart on average, until {@link #stop}. */
  public void start(long meanGapNanos) {
    if (!isStopped) {
      issueBurst();
      scheduler.schedule(random.nextLong(2 * meanGapNanos), () -> start(meanGapNanos));
    }
  }

  /** Issues operations that overlap, over about the duration of one commit. */
  public void issueBurst() {
    String sender = generator.pickStream();
    int clientIndex = random.nextInt(clients.size());
    boolean isPipeline = random.nextInt(3) == 0;
    long spreadNanos = 1 + random.nextLong(2 * getCommitNanos());
    for (int i = random.nextInt(settings.burstSize()); i >= 0; i--) {
      scheduler.schedule(
          random.nextLong(spreadNanos),
          isPipeline && random.nextInt(4) != 0
              ? () -> issueOperation(clientIndex, sender)
              : () -> issueOperation(random.nextInt(clients.size()), generator.pickStream()));
    }
  }

  /** Issues about 1 MiB of commits within 150 ms, and bursts of follows that compete with them. */
  public void issueLargeCommits() {
    int followingIndex = random.nextInt(clients.size());
    for (int i = 0; i < 15; i++) {
      boolean isFollowing = i % 7 == 0;
      scheduler.schedule(
          10 * MILLISECOND * i,
          () -> {
            if (!isStopped) {
              commitNew(
                  clients.get(random.nextInt(clients.size())), generator.createLargeContent());
              if (isFollowing) {
                openFollowBurst(clients.get(followingIndex));
              }
            }
          });
    }
  }

  /** Trims every stream up to the last record that a client has seen. */
  public void trimAllStreams() {
    generator.getStreams().forEach(stream -> auditor.trim(stream, generator.getNextOffset(stream)));
  }

  /** Returns about how long a commit takes without faults. */
  public long getCommitNanos() {
    var clusterSettings = cluster.getSettings();
    return 8 * (clusterSettings.network().delayNanos() + clusterSettings.wakeDelayNanos())
        + 2 * clusterSettings.syncDelayNanos();
  }

  /** Issues no further operations. Pending calls and open follows continue. */
  public void stopIssuing() {
    isStopped = true;
  }

  public void stop() {
    stopIssuing();
    // Their nodes may have left the cluster.
    pinnedFollowers.forEach(follower -> follower.end(true));
    closedClients.addAll(pinnedFollowers);
  }

  /** Describes a call that has not returned, also of a closed client, or returns null. */
  public @Nullable String findPendingCall() {
    for (RecordingClient client : getRunningAndClosedClients()) {
      Collection<Object> calls = client.getPendingCalls();
      if (!calls.isEmpty()) {
        return "%d calls of %s, first %s"
            .formatted(calls.size(), client.getProcess().getHost(), calls.iterator().next());
      }
    }
    return waitingProbeCount == 0 ? null : "the repetition of " + waitingProbeCount + " probes";
  }

  /** Has every client commit once more. Only a definite answer about the content may stop it. */
  public void issueProbes() {
    for (RecordingClient client : clients) {
      Content content = generator.createContent(generator.pickStream(), null);
      issueProbe(client, content, toTransaction(content));
    }
  }

  /** Reads every stream. {@code callback} is not called if the read meets a concurrent trim. */
  public Request readAllStreams(Consumer<List<SeenState>> callback) {
    return auditor.read(generator.getStreams(), new Start.Earliest(), UNLIMITED, callback);
  }

  /**
   * Describes a follow that owes events, given the {@code states} of all streams, or returns null.
   */
  public @Nullable String findIncompleteFollow(List<SeenState> states) {
    for (RecordingClient client : getClients()) {
      for (RecordingClient.OpenFollow follow : client.follows) {
        SeenState state = states.get(generator.getStreams().indexOf(follow.log().getStream()));
        if (!follow.log().isComplete(state)) {
          return follow.log() + " of " + client.getProcess().getHost() + " to reach " + state;
        }
      }
    }
    return null;
  }

  /** Returns whether no client has seen a record beyond {@code states}. */
  public boolean isCoveredBy(List<SeenState> states) {
    return states.stream()
        .allMatch(state -> generator.getNextOffset(state.stream()) <= state.nextOffset());
  }

  /**
   * Checks that a paged listing has exactly the live streams of {@code states}, which are final.
   */
  public void checkListing(List<SeenState> states) {
    Map<String, Long> expectedOffsets = new TreeMap<>();
    states.stream()
        .filter(state -> state.nextOffset() > 0 && !state.isDeleted())
        .forEach(state -> expectedOffsets.put(state.stream(), state.nextOffset()));
    Map<String, Long> listedOffsets = new LinkedHashMap<>();
    int pageSize = random.nextInt(4, 40);
    String lastName = "";
    for (int count = pageSize; count == pageSize; ) {
      List<StreamSummary> page =
          cluster.waitFor(auditor.client.listStreams("s", lastName, pageSize));
      count = page.size();
      for (StreamSummary summary : page) {
        listedOffsets.put(summary.name(), summary.nextOffset());
        lastName = summary.name();
      }
    }
    if (!List.copyOf(listedOffsets.entrySet()).equals(List.copyOf(expectedOffsets.entrySet()))) {
      throw new AssertionError("the listing is " + listedOffsets + ", expected " + expectedOffsets);
    }
  }

  public void closeClients() {
    getClients().forEach(client -> client.end(true));
    stalledClients.forEach(TandemClient::close);
    cluster.waitUntilNoProblem(this::findPendingCall);
  }

  private RecordingClient createClient() {
    AtomicBoolean failsFast = new AtomicBoolean();
    SimulatedClient client = cluster.addClient(builder -> configureClient(builder, failsFast));
    return new RecordingClient(
        client, failsFast.get(), cluster, history, generator, counts, initialEpochs);
  }

  /** Records what the leaders on {@code node} deliver, even after other clients have left it. */
  private void startPinnedFollower(SimulatedNode node) {
    SimulatedClient client =
        cluster.addClient(builder -> builder.servers(node.getAddress()).pinGateway(true));
    RecordingClient follower =
        new RecordingClient(
            client, /* failsFast= */ false, cluster, history, generator, counts, initialEpochs);
    pinnedFollowers.add(follower);
    generator.getStreams().forEach(stream -> auditStream(follower, stream));
  }

  private void configureClient(ClientBuilder builder, AtomicBoolean failsFast) {
    builder.requestTimeout(LONG_TIMEOUT).placementKey(generator.pickPlacementKey());
    if (generator.isChosen(Feature.COMPRESSION, 2)) {
      builder.compression(Compression.ZSTD);
    }
    failsFast.set(generator.isChosen(Feature.FAIL_FAST, 2));
    builder.failFast(failsFast.get());
    if (generator.isChosen(Feature.SMALL_BUFFERS, 2)) {
      builder.submissionBufferBytes(8 << 10).deliveryBudgetBytes(1 << 10 << random.nextInt(5));
    }
  }

  /**
   * Starts a client that follows every stream and then never reads again, which must delay nobody.
   */
  private void startStalledClient() {
    TandemClient client = cluster.addClient().client();
    stalledClients.add(client);
    client
        .createFollowSet(
            new FollowHandler() {
              @Override
              public void onRecord(StreamRecord record) {
                client.setReading(false);
              }

              @Override
              public void onError(String stream, TandemException error) {}
            })
        .add(generator.getStreams(), FollowOptions.from(Position.earliest()));
  }

  private static void auditStream(RecordingClient client, String stream) {
    client.follow(
        stream, new Start.Earliest(), UNLIMITED, false, () -> auditStream(client, stream));
  }

  private void issueOperation(int clientIndex, String stream) {
    RecordingClient client = clients.get(clientIndex);
    if (isStopped || client.getPendingCalls().size() >= MAX_PENDING_CALLS_PER_CLIENT) {
      return;
    }
    if (generator.isChosen(Feature.READS, 8)) {
      issueRead(client, stream);
    } else if (generator.isChosen(Feature.FOLLOWS, 8)) {
      changeFollows(client, stream);
    } else if (generator.isChosen(Feature.FOLLOW_BURSTS, 100)) {
      openFollowBurst(client);
    } else if (generator.isChosen(Feature.KEYS, 10) && !keyedContents.isEmpty()) {
      repeatKey(client);
    } else if (generator.isChosen(Feature.TRIM, 40)) {
      client.trim(stream, random.nextLong(generator.getNextOffset(stream) + 1));
    } else if (remainingDeleteCount > 0 && random.nextInt(200) == 0) {
      remainingDeleteCount--;
      client.delete(generator.getStreams().get(random.nextInt(settings.streamCount())));
    } else if (generator.isChosen(Feature.RETENTION, 150)) {
      setRetention(client);
    } else if (generator.isChosen(Feature.CLIENT_CRASHES, 80)) {
      boolean isClosing = random.nextInt(4) == 0;
      client.end(isClosing);
      if (isClosing) {
        closedClients.add(client);
      }
      clients.set(clientIndex, createClient());
    } else if (generator.isChosen(Feature.RECONNECTS, 60)) {
      client.trace(() -> "reconnects");
      client.client.reconnect();
    } else if (generator.isChosen(Feature.PAUSED_SOCKETS, 100)) {
      client.trace(() -> "stops reading");
      client.client.setReading(false);
      scheduler.schedule(random.nextLong(3 * SECOND), () -> client.client.setReading(true));
    } else {
      commitNew(client, generator.createContent(stream, null));
    }
  }

  private void commitNew(RecordingClient client, Content content) {
    if (content.key() != null) {
      keyedContents.add(content);
    }
    commit(client, content, toTransaction(content));
  }

  private void commit(RecordingClient client, Content content, Transaction transaction) {
    Duration timeout =
        !isStopped && generator.isChosen(Feature.SHORT_TIMEOUTS, 2)
            ? Duration.ofNanos(MILLISECOND << random.nextInt(12))
            : LONG_TIMEOUT;
    client.commit(
        content,
        transaction,
        timeout,
        outcome -> {
          if (isRetryable(outcome)) {
            scheduleResume(client, content.sender());
          }
          if (outcome instanceof Outcome.Committed result
              && !content.appends().isEmpty()
              && generator.isChosen(Feature.TRIM_AFTER_COMMIT, 3)) {
            trimDuringReads(
                client, content.appends().getFirst().stream(), result.offsets().getFirst());
          } else if (isRetryable(outcome) && random.nextBoolean()) {
            scheduler.schedule(
                random.nextLong(500 * MILLISECOND),
                () -> {
                  if (!isStopped && clients.contains(client)) {
                    commit(client, content, transaction);
                  }
                });
          }
        });
  }

  /** Later commits the sender's dropped transactions again, or discards them. */
  private void scheduleResume(RecordingClient client, String sender) {
    SenderBacklog backlog = client.getBacklog(sender);
    if (backlog.isResumeScheduled) {
      return;
    }
    backlog.isResumeScheduled = true;
    scheduler.schedule(
        random.nextLong(500 * MILLISECOND),
        () -> {
          backlog.isResumeScheduled = false;
          if (random.nextInt(4) == 0) {
            client.discardFailed(sender);
          } else if (!isStopped && clients.contains(client)) {
            backlog.resubmitDropped((content, transaction) -> commit(client, content, transaction));
          }
        });
  }

  private boolean isKeyWindowShort() {
    return cluster.getSettings().data().keyWindow().compareTo(LONG_TIMEOUT) < 0;
  }

  /** A retry commits the same object, because the previous call may still take effect. */
  private void issueProbe(RecordingClient client, Content content, Transaction transaction) {
    client.discardFailed(content.sender());
    client.commit(
        content,
        transaction,
        LONG_TIMEOUT,
        outcome -> {
          if (isRetryable(outcome)
              && (EARLIER_CALL_ERROR.matcher(outcome.toString()).find()
                  || (client.failsFast && OUTAGE_ERROR.matcher(outcome.toString()).find()))) {
            waitingProbeCount++;
            scheduler.schedule(
                100 * MILLISECOND,
                () -> {
                  waitingProbeCount--;
                  issueProbe(client, content, transaction);
                });
          } else if (isRetryable(outcome)) {
            scheduler.schedule(
                0,
                () -> {
                  throw new IllegalStateException(
                      "a healthy cluster answered " + content + " with " + outcome);
                });
          }
        });
  }

  private static boolean isRetryable(Outcome outcome) {
    return outcome instanceof Outcome.Unknown || outcome instanceof Outcome.Refused;
  }

  /** Submits a recent key again. Equal content may commit twice once a short key window passes. */
  private void repeatKey(RecordingClient client) {
    int age = random.nextInt(Math.min(keyedContents.size(), random.nextBoolean() ? 3 : 100));
    Content original = keyedContents.get(keyedContents.size() - 1 - age);
    if (isKeyWindowShort() || random.nextInt(5) == 0) {
      Content content = generator.createContent(original.sender(), original.key());
      // Only records carry a content's id, so the cluster rightly takes this for a duplicate.
      if (keyedContents.stream().noneMatch(other -> hasSameKeyAndBody(other, content))) {
        commitNew(client, content);
      }
    } else {
      commit(client, original, toTransaction(original));
    }
  }

  private static boolean hasSameKeyAndBody(Content first, Content second) {
    return Objects.equals(first.key(), second.key())
        && first.appends().equals(second.appends())
        && first.cursors().equals(second.cursors());
  }

  private Transaction toTransaction(Content content) {
    return Payloads.toTransaction(content, settings.has(Feature.HEADERS));
  }

  /** Trims {@code stream} while another client starts to read or follow it. */
  private void trimDuringReads(RecordingClient writer, String stream, long offset) {
    if (isStopped || !clients.contains(writer)) {
      return;
    }
    writer.trim(stream, offset);
    RecordingClient reader = clients.get(random.nextInt(clients.size()));
    Start start =
        random.nextBoolean() ? new Start.Earliest() : new Start.Last(random.nextInt(1, 4));
    if (random.nextBoolean()) {
      reader.read(
          generator.pickStreams(stream, random.nextInt(1, 5)).reversed(),
          start,
          UNLIMITED,
          _ -> {});
    } else {
      followBriefly(reader, stream, start);
    }
  }

  private void issueRead(RecordingClient client, String stream) {
    List<String> streams = generator.pickStreams(stream, random.nextInt(1, 5));
    switch (random.nextInt(12)) {
      case 0 -> client.trackUnchecked("explain " + stream, client.client.explain(stream));
      case 1, 2 ->
          client.listStreams(
              "s", 1 << random.nextInt(6), random.nextInt(1, 5), 1L << random.nextInt(20, 31));
      case 3, 4, 5 -> client.stat(streams, random.nextInt(200) == 0 ? 9_999 : 0);
      default ->
          client.read(streams, generator.createStart(stream), random.nextInt(1, 20), _ -> {});
    }
  }

  private void changeFollows(RecordingClient client, String stream) {
    int index = random.nextInt(MAX_FOLLOWS_PER_CLIENT);
    if (index >= client.follows.size()) {
      long demand = random.nextInt(3) == 0 ? random.nextInt(5) : UNLIMITED;
      client.follow(
          stream,
          generator.createStart(stream),
          demand,
          generator.isChosen(Feature.HEADERS, 4),
          () -> {});
      return;
    }
    RecordingClient.OpenFollow follow = client.follows.get(index);
    if (follow.isDemandManual() && random.nextInt(4) != 0) {
      int recordCount = 1 << random.nextInt(7);
      client.trace(() -> "requests " + recordCount + " for " + follow.log());
      follow.log().addDemand(recordCount);
      follow.follow().request(recordCount);
    } else {
      client.closeFollow(follow);
    }
  }

  /** Opens more follows at once than a gateway attaches in one step, and closes them soon. */
  private void openFollowBurst(RecordingClient client) {
    for (int i = random.nextInt(40, 120); i > 0; i--) {
      followBriefly(client, generator.pickStream(), new Start.Last(random.nextInt(3)));
    }
  }

  private void followBriefly(RecordingClient client, String stream, Start start) {
    client.follow(stream, start, UNLIMITED, false, () -> {});
    RecordingClient.OpenFollow follow = client.follows.getLast();
    scheduler.schedule(random.nextLong(4 * getCommitNanos()), () -> client.closeFollow(follow));
  }

  private void setRetention(RecordingClient client) {
    String limit =
        random.nextBoolean()
            ? "\"max_age_s\":2"
            : "\"max_bytes\":" + (4 << 10 << random.nextInt(5));
    String arguments =
        "{\"prefix\":\"s\",\"replace\":true,"
            + limit
            + ArchiveWorkload.formatRuleArguments(cluster)
            + "}";
    history.startRetention();
    client.trackUnchecked("retention " + arguments, client.client.admin("retention", arguments));
  }
}
