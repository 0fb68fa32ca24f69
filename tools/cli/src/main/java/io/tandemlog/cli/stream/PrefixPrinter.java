package io.tandemlog.cli.stream;

import io.tandemlog.cli.io.Console;
import io.tandemlog.client.FollowHandler;
import io.tandemlog.client.FollowOptions;
import io.tandemlog.client.Position;
import io.tandemlog.client.PrefixFollow;
import io.tandemlog.client.StreamRecord;
import io.tandemlog.client.TandemClient;
import io.tandemlog.client.TandemException;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Feeds a printer from a prefix follow. A stream that ends normally does not end the command. */
final class PrefixPrinter implements FollowHandler {
  private final Console console;
  private final RecordPrinter printer;

  private PrefixPrinter(Console console, RecordPrinter printer) {
    this.console = console;
    this.printer = printer;
  }

  /** The query of a prefix follow. {@code positions} is null unless it resumes. */
  record Query(String prefix, Position start, @Nullable Map<String, Position> positions) {}

  static void startFollow(
      Console console, TandemClient client, RecordPrinter printer, Query query) {
    FollowOptions options = FollowOptions.from(query.start);
    PrefixPrinter handler = new PrefixPrinter(console, printer);
    PrefixFollow follow =
        query.positions == null
            ? client.followPrefix(query.prefix, options, handler)
            : client.followPrefix(query.prefix, options, query.positions, handler);
    // A script that follows from the tail can wait for this line before it writes.
    var _ =
        follow
            .whenOpened()
            .thenRun(
                () ->
                    console.printNotice(
                        "following %d stream%s with the prefix \"%s\", and later ones"
                            .formatted(
                                follow.size(), follow.size() == 1 ? "" : "s", query.prefix)));
  }

  @Override
  public void onRecord(StreamRecord record) {
    printer.printRecord(record);
  }

  @Override
  public void onTrimmed(String stream, long firstOffset, TandemException error) {
    console.printNotice("skipping records: " + error.getMessage());
  }

  @Override
  public void onError(String stream, TandemException error) {
    if (!error.isEndOfStream()) {
      printer.finishPrinting(error);
    }
  }
}
