package io.tandemlog.checker.history;

import java.util.ArrayList;
import java.util.List;
import java.util.function.LongSupplier;

/**
 * Everything that clients sent and received, recorded by one thread as it happens. Time is the
 * order of the calls, so an operation is started before it is sent and finished once it returned.
 */
public final class History {
  static final long NEVER = Long.MAX_VALUE;

  final List<Submission> submissions = new ArrayList<>();
  final List<Discard> discards = new ArrayList<>();
  final List<Request> requests = new ArrayList<>();
  final List<FollowLog> follows = new ArrayList<>();
  final List<Observation> observations = new ArrayList<>();
  final List<Truncation> truncations = new ArrayList<>();
  final List<MinorityPeriod> minorityPeriods = new ArrayList<>();
  final List<ConnectionCount> connectionCounts = new ArrayList<>();
  final long keyWindowMicros;
  long retentionStartTime = NEVER;

  /** The least by which timestamps advance during a key window. */
  long keyWindowTimestampMicros;

  private final LongSupplier monotonicMicros;

  /** The value of {@link #monotonicMicros} at each time, from time 1 on. */
  private final List<Long> microsByTime = new ArrayList<>();

  public History(long keyWindowMicros, LongSupplier monotonicMicros) {
    this.keyWindowMicros = keyWindowMicros;
    this.monotonicMicros = monotonicMicros;
    keyWindowTimestampMicros = keyWindowMicros;
  }

  /** Records that cluster time may run at half speed, as it does to correct an error. */
  public void allowSlowTimestamps() {
    keyWindowTimestampMicros = keyWindowMicros / 2;
  }

  public Submission startCommit(long clientId, Content content) {
    Submission submission = new Submission(this, clientId, content);
    submissions.add(submission);
    return submission;
  }

  /** Records that the dropped transactions of {@code sender} have lost their positions. */
  public void addDiscard(long clientId, String sender) {
    discards.add(new Discard(clientId, sender, advanceTime()));
  }

  /** Starts a stat, a listing or a read. */
  public Request startRequest(long clientId) {
    Request request = new Request(this, clientId);
    requests.add(request);
    return request;
  }

  public Request startTrim(long clientId, String stream, long offset) {
    Request request = startRequest(clientId);
    truncations.add(new Truncation(request, stream, offset, false));
    return request;
  }

  public Request startDelete(long clientId, String stream) {
    Request request = startRequest(clientId);
    truncations.add(new Truncation(request, stream, Long.MAX_VALUE, true));
    return request;
  }

  /** Starts a follow that accepts {@code demand} records. */
  public FollowLog startFollow(long clientId, String stream, Start start, long demand) {
    FollowLog follow = new FollowLog(this, clientId, stream, start, demand);
    follows.add(follow);
    return follow;
  }

  /** Records that the cluster may trim any stream by itself from now on. */
  public void startRetention() {
    retentionStartTime = Math.min(retentionStartTime, advanceTime());
  }

  /** Records that the client could reach only a minority of the nodes from {@code startTime} on. */
  public void endMinorityPeriod(long clientId, long startTime) {
    minorityPeriods.add(new MinorityPeriod(clientId, startTime, advanceTime()));
  }

  /** Records the open connections of one client or one node pair, at a time without faults. */
  public void addConnectionCount(String owner, int count) {
    connectionCounts.add(new ConnectionCount(owner, count));
  }

  /** Returns a time above that of every earlier event. */
  public long advanceTime() {
    microsByTime.add(monotonicMicros.getAsLong());
    return microsByTime.size();
  }

  long getElapsedMicros(long startTime, long endTime) {
    return microsByTime.get((int) endTime - 1) - microsByTime.get((int) startTime - 1);
  }

  void addObservation(long readerClientId, SeenRecord record) {
    observations.add(new Observation(readerClientId, advanceTime(), record));
  }

  record Discard(long clientId, String sender, long time) {}

  record Observation(long readerClientId, long time, SeenRecord record) {}

  record Truncation(Request request, String stream, long offset, boolean isDelete) {}

  record MinorityPeriod(long clientId, long startTime, long endTime) {}

  record ConnectionCount(String owner, int count) {}
}
