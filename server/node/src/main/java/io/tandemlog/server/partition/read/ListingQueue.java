package io.tandemlog.server.partition.read;

import io.tandemlog.protocol.ErrorCode;
import io.tandemlog.server.kernel.BudgetQueue;
import io.tandemlog.server.kernel.BulkWork;
import io.tandemlog.server.kernel.Lane;
import io.tandemlog.server.kernel.LoopContext;
import io.tandemlog.server.kernel.Priority;
import io.tandemlog.server.messages.ListMessages.ListExpired;
import io.tandemlog.server.messages.ListMessages.ListRange;
import io.tandemlog.server.messages.ListMessages.ListResult;
import io.tandemlog.server.messages.ListMessages.ListWatched;
import io.tandemlog.server.messages.RequestResponder;
import io.tandemlog.server.messages.StreamName;
import io.tandemlog.server.partition.commit.CommitDriver;
import io.tandemlog.server.partition.state.ChangedStreamView;
import io.tandemlog.server.partition.state.PartitionState;
import io.tandemlog.server.replication.api.Replica;
import io.tandemlog.storage.KeyValueStore;
import java.util.ArrayDeque;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** Runs a leader's listings, a few at a time, in slices between the loop's other work. */
public final class ListingQueue {
  private static final int MAX_RUNNING_COUNT = 2;
  private static final int MAX_UNANSWERED_COUNT = 1024;

  /** A transaction that is unresolved for this long waits for a partition that is unavailable. */
  private static final long WATCH_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(1);

  private final LoopContext context;
  private final Replica replica;
  private final PartitionState state;
  private final StreamHistory history;
  private final CommitDriver commits;
  private final BudgetQueue pages;
  private final ArrayDeque<Request> confirmedRequests = new ArrayDeque<>();
  private int runningCount;
  private int unansweredCount;

  /** The waits of watches that have timed out, and whose transactions are still in doubt. */
  private int timedOutWaitCount;

  private boolean isClosed;

  private record Request(
      ListRange range, Supplier<Listing> listingFactory, RequestResponder<ListResult> responder) {}

  /** {@code pages} limits the heap of the running listings of all leaders on the loop. */
  public ListingQueue(
      LoopContext context,
      Replica replica,
      PartitionState state,
      StreamHistory history,
      CommitDriver commits,
      BudgetQueue pages) {
    this.pages = pages;
    this.commits = commits;
    this.context = context;
    this.replica = replica;
    this.state = state;
    this.history = history;
  }

  /** Serves the start of a listing, which a read of its streams may follow. */
  public void onReadClock(RequestResponder<Long> responder) {
    history.recordRead();
    history.expectSnapshot();
    replica.confirmLeadership(
        () -> responder.sendResult(Lane.DELIVERY, commits.getDurableTimestamp()));
  }

  public void onList(RequestResponder<ListResult> responder, ListRange range) {
    // A stream whose first record is only in the overlay is neither stored nor listed as changed.
    addRequest(
        new Request(
            range,
            () -> new StreamListing(state, history, range, /* listsStarts= */ false),
            responder),
        commits::whenPublicationsApplied);
  }

  public void onListWatched(RequestResponder<ListResult> responder, ListWatched watched) {
    ListRange range = watched.range();
    addRequest(
        new Request(
            range,
            () -> new StreamListing(state, history, range, watched.listsStarts()),
            responder),
        this::awaitOwnPublications);
  }

  public void onListExpired(RequestResponder<ListResult> responder, ListExpired expired) {
    addRequest(
        new Request(expired.range(), () -> new ExpiryListing(state, expired), responder),
        commits.getEntries()::commitRows);
  }

  /**
   * Runs {@code callback} once this leader's publications so far are applied. The watch's
   * registration announces the later ones, so it does not wait for a transaction that stays in
   * doubt. It does wait for the others, which may have been acknowledged before the watch began.
   */
  private void awaitOwnPublications(Runnable callback) {
    if (timedOutWaitCount > 0) {
      commits.getEntries().commitRows(callback);
      return;
    }
    boolean[] isWaiting = {true};
    commits.whenPublicationsApplied(
        () -> {
          if (isWaiting[0]) {
            isWaiting[0] = false;
            callback.run();
          } else {
            timedOutWaitCount--;
          }
        });
    context
        .loop()
        .schedule(
            WATCH_TIMEOUT_NANOS,
            () -> {
              if (isWaiting[0] && !isClosed) {
                isWaiting[0] = false;
                timedOutWaitCount++;
                context.counters().increment("watch.listed_despite_doubt");
                commits.getEntries().commitRows(callback);
              }
            });
  }

  private void addRequest(Request request, Consumer<Runnable> publicationBarrier) {
    if (unansweredCount >= MAX_UNANSWERED_COUNT) {
      request.responder.sendError(
          ErrorCode.OVERLOADED, "the partition has " + unansweredCount + " unanswered listings");
      return;
    }
    unansweredCount++;
    Runnable start =
        () -> {
          confirmedRequests.add(request);
          startListings();
        };
    commits.closeTimestamp(request.range.timestamp(), () -> publicationBarrier.accept(start));
  }

  /** Drops the unanswered listings. Their gateways send them to the next leader. */
  public void close() {
    isClosed = true;
    confirmedRequests.clear();
  }

  private void startListings() {
    while (runningCount < MAX_RUNNING_COUNT && !confirmedRequests.isEmpty()) {
      runningCount++;
      Request request = confirmedRequests.remove();
      Listing listing = request.listingFactory.get();
      pages.submitJob(
          listing.estimateHeapBytes(),
          release -> context.bulkWork().submit(new Job(request, listing, release)::runStep));
    }
  }

  /** A running listing, with views of the changed and the stored streams from one moment. */
  private final class Job {
    private final Request request;
    private final Listing listing;
    private final Runnable release;
    private final ChangedStreamView changed = state.getStreams().createChangedView();
    private final KeyValueStore.Snapshot snapshot = context.store().openSnapshot();
    private final boolean mayStoreLaterChanges;
    private final List<StreamName> laterRemovals;

    Job(Request request, Listing listing, Runnable release) {
      this.request = request;
      this.listing = listing;
      this.release = release;
      mayStoreLaterChanges = state.mayStoreChangesAfter(request.range.timestamp());
      laterRemovals =
          mayStoreLaterChanges ? history.listRemovedAfter(request.range.timestamp()) : List.of();
    }

    /** Returns whether steps remain. The last one passes the listing to a worker. */
    boolean runStep() {
      if (isClosed) {
        snapshot.close();
        release.run();
        return false;
      }
      context.counters().increment("read.listing_step");
      if (!changed.indexStreams(BulkWork.ITEMS_PER_STEP)
          || !listing.addChanged(changed, BulkWork.ITEMS_PER_STEP)) {
        return true;
      }
      context.loop().runBlocking(Priority.CATCH_UP, this::readStore, this::finishListing);
      return false;
    }

    private int readStore() {
      try (snapshot) {
        listing.addStored(snapshot, mayStoreLaterChanges, laterRemovals);
      }
      // A checkpoint may have moved index entries from memory to the store since the snapshot.
      return listing.searchStore(context.store());
    }

    private void finishListing(int storeSearchCount) {
      if (storeSearchCount > 0) {
        context.counters().increment("read.listing_end_from_store");
      }
      runningCount--;
      unansweredCount--;
      if (!isClosed) {
        long unconfirmedTerm = commits.getUnconfirmedTerm(request.range.timestamp());
        sendPage(request.responder, listing.createResult(unconfirmedTerm));
        startListings();
      }
      release.run();
    }
  }

  private void sendPage(RequestResponder<ListResult> responder, ListResult result) {
    int nameBytes = result.entries().stream().mapToInt(entry -> entry.name().length).sum();
    if (nameBytes
        > context
            .messenger()
            .getAvailableBytes(responder.nodeId(), Lane.BULK, pages.getLimitBytes())) {
      responder.sendError(ErrorCode.OVERLOADED, "the node's undelivered results exceed its budget");
    } else {
      responder.sendLargeResult(Lane.BULK, result);
    }
  }
}
