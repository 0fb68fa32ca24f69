package io.tandemlog.cli.backup;

import io.tandemlog.backup.ProgressListener;
import io.tandemlog.cli.admin.ByteSizes;
import io.tandemlog.cli.admin.ProgressBar;
import io.tandemlog.cli.io.Console;
import java.util.concurrent.TimeUnit;

/** Shows the progress of a backup command once a second, and at its end. */
final class BackupProgress implements ProgressListener, AutoCloseable {
  private static final long INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);

  private final Console console;
  private final ProgressBar bar;
  private long shownNanos = System.nanoTime();
  private long doneBytes;
  private long totalBytes;

  BackupProgress(Console console) {
    this.console = console;
    bar = new ProgressBar(console);
  }

  @Override
  public void onProgress(long newDoneBytes, long newTotalBytes) {
    doneBytes = newDoneBytes;
    totalBytes = Math.max(newTotalBytes, newDoneBytes);
    if (System.nanoTime() - shownNanos >= INTERVAL_NANOS) {
      showBar();
    }
  }

  @Override
  public void onNotice(String message) {
    bar.close();
    console.printNotice(message);
  }

  @Override
  public void close() {
    showBar();
    bar.close();
  }

  private void showBar() {
    shownNanos = System.nanoTime();
    if (totalBytes > 0) {
      bar.showShare(
          doneBytes,
          totalBytes,
          ByteSizes.formatSize(doneBytes) + " of " + ByteSizes.formatSize(totalBytes));
    }
  }
}
