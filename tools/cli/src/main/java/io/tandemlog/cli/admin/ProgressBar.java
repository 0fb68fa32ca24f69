package io.tandemlog.cli.admin;

import io.tandemlog.cli.io.Console;
import java.io.PrintWriter;
import java.util.Optional;

/** Shows progress on standard error: redrawn on a terminal, and one line per change elsewhere. */
public final class ProgressBar implements AutoCloseable {
  private static final int BAR_WIDTH = 30;

  private final PrintWriter error;
  private final boolean isTerminal;
  private long totalCount;
  private String lastLine = "";

  public ProgressBar(Console console) {
    error = console.error();
    isTerminal =
        console.isProcessOutput()
            && Optional.ofNullable(System.console())
                .filter(java.io.Console::isTerminal)
                .isPresent();
  }

  /** Shows {@code remainingCount} as a share of the highest count so far. */
  void showProgress(long remainingCount, String description) {
    totalCount = Math.max(totalCount, remainingCount);
    showShare(totalCount - remainingCount, totalCount, description);
  }

  public void showShare(long doneCount, long wholeCount, String description) {
    int filledWidth = wholeCount == 0 ? BAR_WIDTH : (int) (doneCount * BAR_WIDTH / wholeCount);
    String line =
        "[" + "#".repeat(filledWidth) + "-".repeat(BAR_WIDTH - filledWidth) + "] " + description;
    if (!line.equals(lastLine)) {
      String padding = " ".repeat(Math.max(0, lastLine.length() - line.length()));
      error.print(isTerminal ? "\r" + line + padding : line + "\n");
      error.flush();
      lastLine = line;
    }
  }

  @Override
  public void close() {
    if (isTerminal && !lastLine.isEmpty()) {
      error.println();
    }
    lastLine = "";
  }
}
