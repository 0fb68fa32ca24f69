package io.tandemlog.backup;

import com.google.protobuf.ByteString;
import io.tandemlog.archive.schema.ObjectReference;
import io.tandemlog.archive.schema.PartitionBackup;
import java.util.ArrayList;
import java.util.List;

/** Finds the objects of a partition that a restore can import at the same time. */
final class ImportOrder {
  private ImportOrder() {}

  /**
   * Returns steps that must run in order. The sequences of one step share no stream, and the
   * objects of a sequence must be imported in order.
   */
  static List<List<List<ObjectReference>>> listSteps(PartitionBackup partition) {
    List<List<List<ObjectReference>>> steps = new ArrayList<>();
    steps.add(partition.getStreamObjectsList().stream().map(List::of).toList());
    ObjectReference previous = null;
    for (ObjectReference object : partition.getRecordObjectsList()) {
      if (previous == null || !getAttempt(previous).equals(getAttempt(object))) {
        steps.add(new ArrayList<>());
      }
      List<List<ObjectReference>> step = steps.getLast();
      if (step.isEmpty() || endsBetweenStreams(step.getLast().getLast())) {
        step.add(new ArrayList<>());
      }
      step.getLast().add(object);
      previous = object;
    }
    steps.add(List.of(partition.getKeyObjectsList()));
    return steps;
  }

  /** The names of one attempt's objects of records differ only in their last part. */
  private static String getAttempt(ObjectReference object) {
    return object.getName().substring(0, object.getName().lastIndexOf('-') + 1);
  }

  /** An end position ends with the offset of its stream's next record. */
  private static boolean endsBetweenStreams(ObjectReference object) {
    return object.getSummary().getEndPosition().endsWith(ByteString.copyFrom(new byte[Long.BYTES]));
  }
}
