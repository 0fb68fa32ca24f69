package io.tandemlog.storage.disk;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.extension.AnnotatedElementContext;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.io.TempDirDeletionStrategy;

/** Deletes a {@code @TempDir} together with the continuity files of the nodes that ran in it. */
public final class ContinuityFileCleanup implements TempDirDeletionStrategy {
  @Override
  public DeletionResult delete(
      Path directory, AnnotatedElementContext element, ExtensionContext context)
      throws IOException {
    ContinuityFile.deleteFilesOfTree(directory);
    return Standard.INSTANCE.delete(directory, element, context);
  }
}
