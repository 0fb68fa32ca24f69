package io.tandemlog.backup;

import io.tandemlog.archive.format.DamagedObjectException;
import io.tandemlog.archive.schema.ObjectReference;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Reads a random sample of the objects that a new backup may reuse, and marks the damaged ones. */
final class ObjectSampler {
  /** Reading all objects would make each incremental backup as slow as a full one. */
  private static final long MAX_SAMPLE_BYTES = 256 << 20;

  private static final int MAX_RUNNING_COUNT = 8;

  private final BackupContext context;
  private boolean hasDamage;

  ObjectSampler(BackupContext context) {
    this.context = context;
  }

  /** Completes with whether it has marked any of {@code objects}. */
  CompletableFuture<Boolean> markDamagedObjects(List<ObjectReference> objects) {
    List<ObjectReference> shuffled = new ArrayList<>(objects);
    Collections.shuffle(shuffled, context.loop().getRandom());
    int count = 0;
    for (long bytes = 0; count < shuffled.size() && bytes < MAX_SAMPLE_BYTES; count++) {
      bytes += shuffled.get(count).getSize();
    }
    return TaskPool.runForEach(
            shuffled.subList(0, count),
            MAX_RUNNING_COUNT,
            object ->
                context.runBlocking(() -> checkObject(object)).thenAccept(this::reportProblem))
        .thenApply(_ -> hasDamage);
  }

  /** Returns the damage, or an empty string. Blocks. */
  private String checkObject(ObjectReference object) {
    try {
      context.target().readBlocks(object);
      return "";
    } catch (DamagedObjectException e) {
      context.target().markDamaged(object.getName());
      return String.valueOf(e.getMessage());
    }
  }

  private void reportProblem(String problem) {
    if (!problem.isEmpty()) {
      hasDamage = true;
      context
          .progress()
          .onNotice(
              problem
                  + "; this backup stores its content again, and \"tandem backup verify\" finds any other damage");
    }
  }
}
