package io.tandemlog.client;

import io.tandemlog.protocol.BackupRoute;
import io.tandemlog.protocol.ListingSnapshot;
import io.tandemlog.protocol.StreamState;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Flow;
import java.util.function.Consumer;
import java.util.function.ObjIntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * A thread-safe client with one connection, shared by all agents of a process.
 *
 * <p>Futures fail with {@link TandemException}. Handlers and completions run as {@link
 * ClientBuilder#handlerExecutor} describes, never on the I/O thread. Only the methods that say so
 * block.
 */
public interface TandemClient extends AutoCloseable {
  /**
   * Blocks until a client with default settings is connected to an initialized cluster.
   *
   * @param servers {@code HOST:PORT[,HOST:PORT...]}; one address is enough to find the rest
   * @throws TandemException if no server accepts the connection within the connect timeout
   */
  static TandemClient connect(String servers) {
    return builder().servers(servers).connect();
  }

  static ClientBuilder builder() {
    return new ClientBuilder();
  }

  /**
   * Returns the first half of this client's transaction ids. With a token, it is valid only once
   * the client has connected, and can change at a reconnect if a node lacks the secret.
   */
  long getClientId();

  /** Returns the address of the current gateway, or null while the client is not connected. */
  @Nullable String getGatewayAddress();

  /** Completes once the client is connected, or fails after the connect timeout. */
  CompletableFuture<Void> whenConnected();

  /** Commits with the default timeout; see {@link #commit(Transaction, Duration)}. */
  CompletableFuture<CommitResult> commit(Transaction transaction);

  /**
   * Commits {@code transaction}, and retries until {@code timeout} has passed.
   *
   * <p>One {@link Transaction} object commits at most once. Passing it again is a retry: it waits
   * for the pending attempt, repeats the result, or starts again after a definite failure. If the
   * submission buffer is full, the future fails at once with the retryable {@code OVERLOADED}.
   *
   * <p>If the client drops a transaction, as at a timeout, it drops its sender's later ones too.
   * That sender's other commits then fail with the retryable {@code ABORTED}, until the dropped
   * objects are committed again in their order, or {@link #discardFailed} is called.
   */
  CompletableFuture<CommitResult> commit(Transaction transaction, Duration timeout);

  /** Like {@link #commit(Transaction)}, but blocks while the submission buffer is full. */
  CompletableFuture<CommitResult> commitWhenWritable(Transaction transaction)
      throws InterruptedException;

  /**
   * Lets {@code sender} go on without the transactions that the client has dropped so far. One that
   * is committed again then takes a new position. Transactions that are pending stay so.
   */
  void discardFailed(String sender);

  /** Returns whether the submission buffer is below its limit. */
  boolean isWritable();

  /** Completes once the submission buffer is below its limit, or the client is closed. */
  CompletableFuture<Void> whenWritable();

  /** Follows {@code stream} from {@code offset}, with automatic demand. */
  default Follow follow(String stream, long offset, FollowHandler handler) {
    return follow(stream, FollowOptions.from(Position.offset(offset)), handler);
  }

  /** Follows {@code stream}. An invalid name is reported to {@link FollowHandler#onError}. */
  Follow follow(String stream, FollowOptions options, FollowHandler handler);

  /** Returns an empty set of follows that share {@code handler}. */
  FollowSet createFollowSet(FollowHandler handler);

  /**
   * Follows every readable stream whose name starts with {@code prefix}, later ones included. With
   * the start {@code tail} or {@code last}, a later stream starts at its first record. After {@link
   * FollowHandler#onTrimmed}, a stream continues at its first offset.
   */
  PrefixFollow followPrefix(String prefix, FollowOptions options, FollowHandler handler);

  /**
   * Resumes a prefix follow from its {@link PrefixFollow#getPositions}. The start in {@code
   * options} applies to the other streams, and cannot be {@code tail}, {@code last} or a relative
   * time, even if {@code positions} is empty.
   */
  PrefixFollow followPrefix(
      String prefix, FollowOptions options, Map<String, Position> positions, FollowHandler handler);

  /**
   * Joins a consumer group, whose hosts share the streams with {@code prefix}, later ones included.
   *
   * @throws IllegalArgumentException if the group and {@code prefix} are too long together
   */
  GroupMember consume(String prefix, GroupOptions options, InputHandler handler);

  /**
   * Returns a publisher that opens one follow per subscriber. It completes if the stream is closed
   * or deleted, and fails with {@code OFFSET_TRIMMED} if its next offset is trimmed.
   */
  Flow.Publisher<StreamRecord> createPublisher(String stream, FollowOptions options);

  /** Returns a blocking iterator over a new follow of {@code stream}. */
  RecordIterator createIterator(String stream, FollowOptions options);

  /**
   * Passes one snapshot of {@code streams} to {@code consumer}, stream by stream and one record at
   * a time, in bounded memory. A stream that is named twice is read once.
   *
   * @param limitPerStream the most records to read from each stream, or {@link Long#MAX_VALUE}
   */
  default CompletableFuture<Snapshot> read(
      List<String> streams, Position start, long limitPerStream, Consumer<StreamRecord> consumer) {
    return read(streams, start, Position.tail(), limitPerStream, consumer);
  }

  /** Reads only the records before {@code end}. A start of {@code last} counts back from there. */
  CompletableFuture<Snapshot> read(
      List<String> streams,
      Position start,
      Position end,
      long limitPerStream,
      Consumer<StreamRecord> consumer);

  /**
   * Like {@link #read}, but the result's states have no metadata, and only the cursors of {@code
   * start} and {@code end}. The size of the others therefore cannot make it fail.
   */
  CompletableFuture<Snapshot> readRecords(
      List<String> streams,
      Position start,
      Position end,
      long limitPerStream,
      Consumer<StreamRecord> consumer);

  /**
   * Reads one snapshot of any number of streams whose names start with {@code prefix}, in byte
   * order, and returns the number of records.
   */
  CompletableFuture<Long> readPrefix(
      String prefix,
      Position start,
      Position end,
      long limitPerStream,
      Consumer<StreamRecord> consumer);

  /**
   * Returns the {@code limit} streams with {@code prefix} that have the most records from their
   * cursor {@code cursorName} on, largest first. They are one snapshot.
   */
  CompletableFuture<List<StreamLag>> listLags(String prefix, String cursorName, int limit);

  /** Collects one snapshot of {@code streams} in memory. */
  default CompletableFuture<List<StreamRecord>> readAll(List<String> streams, Position start) {
    List<StreamRecord> records = new ArrayList<>();
    return readRecords(streams, start, Position.tail(), Long.MAX_VALUE, records::add)
        .thenApply(snapshot -> records);
  }

  /** Returns the state of each of {@code streams}, in order. The states are one snapshot. */
  default CompletableFuture<List<StreamState>> stat(List<String> streams) {
    List<StreamState> states = new ArrayList<>();
    return statInPages(
            streams,
            (page, startIndex) -> {
              states.subList(startIndex, states.size()).clear();
              states.addAll(page);
            })
        .thenApply(unused -> List.copyOf(states));
  }

  /**
   * Like {@link #stat(List)}, but passes up to 10,000 states at a time, with the index of the
   * first, to {@code pageConsumer}. Index 0 comes again if a new snapshot replaces the pages so
   * far.
   */
  CompletableFuture<Void> statInPages(
      List<String> streams, ObjIntConsumer<List<StreamState>> pageConsumer);

  default CompletableFuture<StreamState> stat(String stream) {
    return stat(List.of(stream)).thenApply(states -> states.get(0));
  }

  /**
   * Passes one snapshot of the streams whose names start with {@code prefix} to {@code
   * pageConsumer}, ascending by bytes, and returns their number.
   *
   * @param after it lists only the names after this one, which may be empty
   * @param limit the most streams to list, or {@link Long#MAX_VALUE}
   */
  CompletableFuture<Long> listAll(
      String prefix, String after, long limit, Consumer<List<StreamSummary>> pageConsumer);

  /**
   * Returns one page of a snapshot of the streams whose names start with {@code prefix}. A later
   * page fails with {@code SNAPSHOT_EXPIRED} if a leader no longer has the snapshot's state, and
   * with {@code HISTORY_CHANGED} if the cluster may have lost its records.
   *
   * @param pageToken the previous page's {@link StreamPage#nextPageToken}, or null for the first
   * @throws IllegalArgumentException if {@code pageToken} is neither
   */
  default CompletableFuture<StreamPage> listPage(
      String prefix, @Nullable String pageToken, int limit) {
    PageToken token = pageToken == null ? PageToken.FIRST : PageToken.parse(pageToken);
    return listPage(prefix, token.after(), limit, token.snapshot());
  }

  /**
   * Returns the first {@code limit} streams with {@code prefix} after the name {@code after}, which
   * may be empty. Each call is a new snapshot, so use {@link #listAll} for more streams.
   */
  default CompletableFuture<List<StreamSummary>> listStreams(
      String prefix, String after, int limit) {
    return listPage(prefix, after, limit, ListingSnapshot.NEW).thenApply(StreamPage::streams);
  }

  /**
   * Like {@link #listPage(String, String, int)}, with the two parts of a token.
   *
   * @param after the last name of the previous page, or empty for the first page
   * @param snapshot that of the previous page, or {@link ListingSnapshot#NEW}
   */
  CompletableFuture<StreamPage> listPage(
      String prefix, String after, int limit, ListingSnapshot snapshot);

  /** Makes {@code offset} the first offset of {@code stream}. */
  CompletableFuture<StreamState> trim(String stream, long offset);

  /** Deletes {@code stream} permanently. */
  CompletableFuture<StreamState> delete(String stream);

  /**
   * Deletes a stream that a listing has shown. It fails with {@code STREAM_NOT_FOUND} if that has
   * expired since, even if its name is used again. The result has no cursors.
   */
  CompletableFuture<StreamState> deleteListed(StreamSummary stream);

  /**
   * Deletes the streams of one listing of {@code prefix}, not atomically, and returns their number.
   *
   * @throws IllegalArgumentException if {@code prefix} is empty
   */
  CompletableFuture<Long> deletePrefix(String prefix);

  /** Returns a JSON description of the stream's partition, pending transactions and followers. */
  CompletableFuture<String> explain(String stream);

  /** Runs an administrative command and returns JSON. It works on an uninitialized node too. */
  CompletableFuture<String> admin(String command, String argumentsJson);

  /** Sends one request of {@code tandem backup}. Its encoding is internal to each release. */
  default CompletableFuture<byte[]> sendBackupRequest(BackupRoute route, byte[] request) {
    throw new UnsupportedOperationException("this client sends no backup requests");
  }

  /**
   * Stops or resumes reading from the socket, to test how a cluster treats a stalled client. The
   * client does not leave a silent gateway while it is not reading. {@link #close} resumes reading.
   */
  void setReading(boolean isReading);

  /** Closes the connection and opens one to another node. Commits and follows resume there. */
  void reconnect();

  /** Returns counts of this client's retries and recoveries. */
  ClientStatistics getStatistics();

  /**
   * Closes at once, as in a crash: it sends nothing more, and unfinished commits fail with {@code
   * CLIENT_CLOSED}. It also ends the wait of a {@link #close} on another thread.
   */
  void abort();

  /**
   * Refuses new calls, and blocks until each commit has its result or has reached its timeout.
   * Follows and other requests end with {@code CLIENT_CLOSED}, as do the commits if the calling
   * thread is interrupted. On the client's event loop it returns at once, and the commits go on.
   */
  @Override
  void close();
}
