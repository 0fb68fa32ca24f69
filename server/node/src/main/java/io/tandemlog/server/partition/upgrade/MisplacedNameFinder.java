package io.tandemlog.server.partition.upgrade;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tandemlog.protocol.Names;
import io.tandemlog.protocol.Wire;
import io.tandemlog.server.kernel.HashRange;
import io.tandemlog.server.kernel.HashRule;
import io.tandemlog.server.kernel.Lane;
import io.tandemlog.server.kernel.LoopContext;
import io.tandemlog.server.kernel.MessageId;
import io.tandemlog.server.kernel.Priority;
import io.tandemlog.server.kernel.StoreKeys;
import io.tandemlog.server.messages.RequestResponder;
import io.tandemlog.server.messages.RequestType;
import io.tandemlog.server.messages.operation.IdempotencyKey;
import io.tandemlog.server.partition.index.PartitionKeys;
import io.tandemlog.server.partition.state.PartitionState;
import io.tandemlog.server.partition.state.Stream;
import java.util.List;
import java.util.function.BooleanSupplier;

/**
 * Searches a leader's partition for a stream, or the sender of an idempotency key, that its
 * placement key would assign to another partition.
 */
public final class MisplacedNameFinder {
  /** The body is the partition's hash range. The result is such a name, or empty. */
  public static final RequestType<HashRange, String> REQUEST =
      RequestType.of(
          MessageId.FIND_MISPLACED_NAME,
          input -> new HashRange(Wire.readVarint(input), Wire.readVarint(input)),
          (range, output) -> {
            Wire.writeVarint(output, range.start());
            Wire.writeVarint(output, range.end());
          },
          Wire::readString,
          (name, output) -> Wire.writeString(output, name));

  private final HashRange range;
  private String misplacedName = "";

  private MisplacedNameFinder(HashRange range) {
    this.range = range;
  }

  /** Memory is read first, because a name leaves it only once the store has it. */
  public static void answerRequest(
      LoopContext context,
      PartitionState state,
      BooleanSupplier isLeading,
      RequestResponder<String> responder,
      HashRange range) {
    MisplacedNameFinder finder = new MisplacedNameFinder(range);
    // The streams of undecided transactions are in memory too.
    List<Stream> streams = state.getStreams().copyStreams();
    state.getKeys().visitRecentNames(finder::checkSender);
    state
        .getTransactions()
        .forEach(
            (transaction, _) -> {
              IdempotencyKey key = transaction.getPrepare().getKey();
              if (key != null) {
                finder.checkSender(key.scopedName());
              }
            });
    int partitionId = state.getPartitionId();
    context
        .loop()
        .runBlocking(
            Priority.CATCH_UP,
            () -> {
              streams.forEach(stream -> finder.checkName(stream.getBytes()));
              context
                  .store()
                  .scan(
                      StoreKeys.getTableStart(partitionId, PartitionKeys.STREAM_TABLE),
                      StoreKeys.getTableStart(partitionId, PartitionKeys.STREAM_TABLE + 1),
                      (key, _) -> finder.checkName(PartitionKeys.getSuffix(key)));
              if (finder.misplacedName.isEmpty()) {
                state.getKeys().getStored().visitNames(context.store(), finder::checkSender);
              }
              return finder.misplacedName;
            },
            name -> {
              // A replica that was removed meanwhile has lost its tables.
              if (isLeading.getAsBoolean()) {
                responder.sendResult(Lane.DELIVERY, name);
              }
            });
  }

  private void checkSender(byte[] scopedName) {
    checkName(IdempotencyKey.getSender(scopedName));
  }

  /** Returns whether the search goes on. */
  private boolean checkName(byte[] name) {
    if (Names.hasPlacementKey(name)
        && !range.containsHash(HashRule.PLACEMENT_KEY.getRoutingHash(name))) {
      misplacedName = new String(name, UTF_8);
    }
    return misplacedName.isEmpty();
  }
}
