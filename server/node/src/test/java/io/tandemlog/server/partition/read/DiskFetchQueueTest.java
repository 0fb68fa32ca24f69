package io.tandemlog.server.partition.read;

import static org.assertj.core.api.Assertions.assertThat;

import io.tandemlog.server.kernel.Counters;
import io.tandemlog.server.kernel.LoopContext;
import io.tandemlog.server.kernel.MemoryPool;
import io.tandemlog.server.kernel.NodeLoop;
import io.tandemlog.server.messages.FetchRequest;
import io.tandemlog.server.messages.StoredRecord;
import io.tandemlog.server.messages.StreamName;
import java.lang.reflect.Proxy;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Replays and a replica's catch-up share the large reads of a leader with large client buffers. */
class DiskFetchQueueTest {
  private static final int FETCH_BYTES = 1 << 20;
  private static final int FETCH_COUNT = 24;

  private final ArrayDeque<Runnable> tasks = new ArrayDeque<>();
  private final LoopContext context =
      new LoopContext(
          createLoop(),
          null,
          null,
          null,
          null,
          new Counters(),
          MemoryPool.createUnlimited(),
          2 * FETCH_BYTES);

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void catchUpReadWaitsOnlyForTheFetchesThatFillTheBudget(boolean isUrgent) {
    List<DiskFetch> finishedFetches = new ArrayList<>();
    DiskFetchQueue queue = new DiskFetchQueue(context, 64 << 20, finishedFetches::add);
    StreamName name = new StreamName(new byte[] {'s'});
    FetchRequest request =
        new FetchRequest(name, 0, 1, FETCH_BYTES, isUrgent, false, StoredRecord.UNKNOWN_CHECKSUM);
    for (int index = 0; index < FETCH_COUNT; index++) {
      queue.add(new Fetch(null, request));
    }
    tasks.remove().run();

    int[] precedingCount = {-1};
    context
        .largeReads()
        .submitJob(
            FETCH_BYTES,
            release -> {
              precedingCount[0] = finishedFetches.size();
              release.run();
            });
    while (!tasks.isEmpty()) {
      tasks.remove().run();
    }

    assertThat(precedingCount[0]).isBetween(1, 2);
    assertThat(finishedFetches).hasSize(FETCH_COUNT);
  }

  /** Returns an idle loop whose tasks and disk jobs run in the order of {@link #tasks}. */
  @SuppressWarnings("unchecked")
  private NodeLoop createLoop() {
    return (NodeLoop)
        Proxy.newProxyInstance(
            getClass().getClassLoader(),
            new Class<?>[] {NodeLoop.class},
            (_, method, arguments) ->
                switch (method.getName()) {
                  case "getNanos" -> 0L;
                  case "getUtilization" -> 0.0;
                  case "runBlocking" ->
                      tasks.add(
                          () ->
                              ((Consumer<Object>) arguments[2])
                                  .accept(((Supplier<?>) arguments[1]).get()));
                  default -> tasks.add((Runnable) arguments[0]);
                });
  }
}
