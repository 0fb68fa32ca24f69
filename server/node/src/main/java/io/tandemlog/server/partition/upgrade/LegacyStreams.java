package io.tandemlog.server.partition.upgrade;

import io.tandemlog.server.messages.StreamName;
import io.tandemlog.server.partition.state.StateEditor;
import io.tandemlog.server.partition.state.Stream;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/** Queues writes by stream, and publishes them in order. A stream with a queue stays in memory. */
final class LegacyStreams {
  private static final WriteQueue EMPTY_QUEUE = new WriteQueue();

  private final StateEditor editor;
  private final Map<StreamName, WriteQueue> queues = new HashMap<>();

  LegacyStreams(StateEditor editor) {
    this.editor = editor;
  }

  /** Returns the stream's queue, which the caller must not change. */
  WriteQueue getQueue(StreamName name) {
    return queues.getOrDefault(name, EMPTY_QUEUE);
  }

  void addWrite(QueuedWrite write) {
    StreamName name = write.content.name();
    if (!queues.containsKey(name)) {
      editor.pinStream(name);
      queues.put(name, new WriteQueue());
    }
    getQueue(name).addWrite(write);
  }

  void removeWrite(QueuedWrite write) {
    StreamName name = write.content.name();
    getQueue(name).removeWrite(write);
    if (getQueue(name).getSize() == 0) {
      queues.remove(name);
      editor.unpinStream(name);
    }
  }

  /** Restores the order after the transaction's proposal or outcome has changed. */
  void reorderWrites(LegacyTransaction transaction) {
    transaction.writes.forEach(this::removeWrite);
    transaction.writes.forEach(this::addWrite);
  }

  /** Publishes what can be in the streams of {@code writes}, and reports whole transactions. */
  void publishStreams(List<QueuedWrite> writes, Consumer<LegacyTransaction> onPublished) {
    for (QueuedWrite changed : writes) {
      WriteQueue queue = getQueue(changed.content.name());
      for (QueuedWrite write = queue.findPublishable();
          write != null;
          write = queue.findPublishable()) {
        publishWrite(write);
        if (write.transaction.isPublished()) {
          onPublished.accept(write.transaction);
        }
      }
    }
  }

  /** Ends the use of the queues. A checkpoint's sealed stream with a queue is not trimmed yet. */
  void releaseStreams() {
    for (StreamName name : queues.keySet()) {
      editor.trimIfSealed(editor.getStream(name));
      editor.unpinStream(name);
    }
    queues.clear();
  }

  private void publishWrite(QueuedWrite write) {
    Stream stream = editor.getStream(write.content.name());
    write.offset = stream.getNextOffset();
    long position = write.transaction.payloadPosition + write.payloadIndex;
    for (int length : write.content.recordLengths()) {
      editor.appendRecord(stream, position, length, write.transaction.outcome);
      position += length;
    }
    if (write.content.hasConditions()) {
      editor.setCursors(stream, write.content.conditions().cursors());
    }
    editor.trimIfSealed(stream);
    removeWrite(write);
  }
}
