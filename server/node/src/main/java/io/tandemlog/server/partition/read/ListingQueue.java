package io.tandemlog.server.partition.read;

import io.tandemlog.protocol.ErrorCode;
import io.tandemlog.server.kernel.BudgetQueue;
import io.tandemlog.server.kernel.BulkWork;
import io.tandemlog.server.kernel.Lane;
import io.tandemlog.server.kernel.LoopContext;
import io.tandemlog.server.kernel.Priority;
import io.tandemlog.server.messages.RequestResponder;
import io.tandemlog.server.messages.StreamMessages.ListEntry;
import io.tandemlog.server.partition.commit.CommitDriver;
import io.tandemlog.server.partition.state.ChangedStreamView;
import io.tandemlog.server.partition.state.StreamCache;
import io.tandemlog.server.replication.api.Replica;
import java.util.ArrayDeque;
import java.util.List;

/** Runs a leader's listings, a few at a time, in slices between the loop's other work. */
public final class ListingQueue {
  private static final int MAX_RUNNING_COUNT = 2;
  private static final int MAX_UNANSWERED_COUNT = 1024;

  private final LoopContext context;
  private final Replica replica;
  private final StreamCache streams;
  private final CommitDriver commits;
  private final BudgetQueue pages;
  private final ArrayDeque<Request> confirmedRequests = new ArrayDeque<>();
  private int runningCount;
  private int unansweredCount;
  private boolean isClosed;

  private record Request(StreamListing listing, RequestResponder<List<ListEntry>> responder) {}

  /** {@code pages} limits the heap of the running listings of all leaders on the loop. */
  public ListingQueue(
      LoopContext context,
      Replica replica,
      StreamCache streams,
      CommitDriver commits,
      BudgetQueue pages) {
    this.pages = pages;
    this.commits = commits;
    this.context = context;
    this.replica = replica;
    this.streams = streams;
  }

  public void submit(StreamListing listing, RequestResponder<List<ListEntry>> responder) {
    if (unansweredCount >= MAX_UNANSWERED_COUNT) {
      responder.sendError(
          ErrorCode.OVERLOADED, "the partition has " + unansweredCount + " unanswered listings");
      return;
    }
    unansweredCount++;
    Runnable start =
        () -> {
          confirmedRequests.add(new Request(listing, responder));
          startListings();
        };
    // A stream whose first record is only in the overlay is neither stored nor listed as changed.
    replica.confirmLeadership(() -> commits.whenPublicationsApplied(start));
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
      pages.submitJob(
          request.listing.estimateHeapBytes(),
          release -> {
            ChangedStreamView changed = streams.createChangedView();
            context.bulkWork().submit(() -> runStep(request, changed, release));
          });
    }
  }

  /** Returns whether steps remain. The last one passes the listing to a worker. */
  private boolean runStep(Request request, ChangedStreamView changed, Runnable release) {
    if (isClosed) {
      release.run();
      return false;
    }
    context.counters().increment("read.listing_step");
    if (!changed.indexStreams(BulkWork.ITEMS_PER_STEP)
        || !request.listing.addChanged(changed, BulkWork.ITEMS_PER_STEP)) {
      return true;
    }
    context
        .loop()
        .runBlocking(
            Priority.CATCH_UP,
            () -> request.listing.mergeStored(context.store()),
            entries -> {
              runningCount--;
              unansweredCount--;
              if (!isClosed) {
                sendPage(request.responder, entries);
                startListings();
              }
              release.run();
            });
    return false;
  }

  private void sendPage(RequestResponder<List<ListEntry>> responder, List<ListEntry> entries) {
    int nameBytes = entries.stream().mapToInt(entry -> entry.name().length).sum();
    if (nameBytes
        > context
            .messenger()
            .getAvailableBytes(responder.nodeId(), Lane.BULK, pages.getLimitBytes())) {
      responder.sendError(ErrorCode.OVERLOADED, "the node's undelivered results exceed its budget");
    } else {
      responder.sendLargeResult(Lane.BULK, entries);
    }
  }
}
