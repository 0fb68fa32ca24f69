package io.tandemlog.simulator.workload;

import io.tandemlog.checker.history.Content;
import io.tandemlog.checker.history.Start;
import io.tandemlog.simulator.workload.WorkloadSettings.Feature;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Generates transactions and positions. It remembers the latest offsets and cursor values that any
 * client saw, so that a good share of the conditions hold.
 */
final class ContentGenerator {
  private static final List<String> CURSOR_NAMES = List.of("position", "epoch");
  private static final int PLACEMENT_KEY_COUNT = 4;
  private static final int MAX_TRANSACTION_BYTES = 96 << 10;

  private final WorkloadSettings settings;
  private final RandomGenerator random;
  private final List<String> streams = new ArrayList<>();
  private final Map<String, Long> nextOffsets = new HashMap<>();
  private final Map<String, Long> cursorValues = new HashMap<>();
  private int nextContentId = 1;

  ContentGenerator(WorkloadSettings settings, RandomGenerator random) {
    this.settings = settings;
    this.random = random;
    int nameSalt = random.nextInt(1000);
    for (int i = 0; i < settings.streamCount(); i++) {
      String key = pickPlacementKey();
      streams.add("s" + nameSalt + (key == null ? "" : "{" + key + "}") + "-" + i);
    }
  }

  /** Returns a placement key for a stream or a client, or null for none. */
  @Nullable String pickPlacementKey() {
    int keyIndex =
        settings.has(Feature.PLACEMENT_KEYS) ? random.nextInt(PLACEMENT_KEY_COUNT + 1) : 0;
    return keyIndex == 0 ? null : "k" + keyIndex;
  }

  List<String> getStreams() {
    return streams;
  }

  /** Returns a stream, with the low indexes far more likely. */
  String pickStream() {
    return streams.get(random.nextInt(1 + random.nextInt(streams.size())));
  }

  List<String> pickStreams(String firstStream, int maxCount) {
    Set<String> picked = new LinkedHashSet<>(List.of(firstStream));
    for (int i = 1; i < maxCount; i++) {
      picked.add(streams.get(random.nextInt(streams.size())));
    }
    return List.copyOf(picked);
  }

  long getNextOffset(String stream) {
    return nextOffsets.getOrDefault(stream, 0L);
  }

  void noteNextOffset(String stream, long nextOffset) {
    nextOffsets.merge(stream, nextOffset, Math::max);
  }

  void noteCursorValue(String stream, String name, long value) {
    cursorValues.put(stream + "/" + name, value);
  }

  Start createStart(String stream) {
    return switch (random.nextInt(settings.has(Feature.CURSORS) ? 6 : 5)) {
      case 0 -> new Start.Earliest();
      case 1, 2 -> new Start.Last(random.nextBoolean() ? 0 : random.nextInt(20));
      case 3, 4 -> new Start.Offset(random.nextLong(getNextOffset(stream) + 4));
      default -> new Start.Cursor(CURSOR_NAMES.getFirst());
    };
  }

  /** Returns a transaction of {@code sender}, with {@code reusedKey} if that is not null. */
  Content createContent(String sender, @Nullable String reusedKey) {
    int id = nextContentId++;
    int width = random.nextInt(8) == 0 ? random.nextInt(1, settings.maxWidth() + 1) : 2;
    List<String> targets =
        pickStreams(isChosen(Feature.FOREIGN_SENDERS, 8) ? pickStream() : sender, width);
    List<Content.CursorOperation> cursors = new ArrayList<>();
    if (isChosen(Feature.CURSORS, 5)) {
      for (String stream : pickStreams(targets.getLast(), random.nextInt(1, 3))) {
        cursors.add(createCursorOperation(stream));
      }
    }
    boolean isCursorsOnly = !cursors.isEmpty() && random.nextInt(4) == 0;
    return new Content(
        id,
        sender,
        !isChosen(Feature.UNORDERED, 3),
        reusedKey != null ? reusedKey : isChosen(Feature.KEYS, 3) ? "key-" + id : null,
        isCursorsOnly ? List.of() : createAppends(id, targets),
        cursors);
  }

  /** Returns an exchange without conditions whose records total up to the transaction limit. */
  Content createLargeContent() {
    int id = nextContentId++;
    List<String> targets = pickStreams(pickStream(), 2);
    List<Content.Append> appends = new ArrayList<>();
    for (String stream : targets) {
      int length = random.nextInt(MAX_TRANSACTION_BYTES / 4, MAX_TRANSACTION_BYTES / 2);
      appends.add(createAppend(id, appends.size(), stream, length, null));
    }
    return new Content(id, targets.getFirst(), true, null, appends, List.of());
  }

  private static Content.Append createAppend(
      int contentId, int index, String stream, int length, @Nullable Long expectedOffset) {
    int hash = Arrays.hashCode(Payloads.createData(contentId, index, length));
    return new Content.Append(stream, length, hash, expectedOffset);
  }

  private List<Content.Append> createAppends(int contentId, List<String> targets) {
    List<Content.Append> appends = new ArrayList<>();
    int extraCount = random.nextInt(10) == 0 ? random.nextInt(1, 6) : 0;
    int remainingBytes = MAX_TRANSACTION_BYTES;
    for (int i = 0; i < targets.size() + extraCount; i++) {
      boolean isFirstOfStream = i < targets.size();
      String stream = targets.get(isFirstOfStream ? i : random.nextInt(targets.size()));
      int length = drawDataLength(remainingBytes);
      remainingBytes = Math.max(0, remainingBytes - length);
      Long expectedOffset =
          isFirstOfStream && isChosen(Feature.EXPECTED_OFFSETS, 10)
              ? getNextOffset(stream) + (random.nextInt(3) == 0 ? random.nextInt(3) : 0)
              : null;
      appends.add(createAppend(contentId, i, stream, length, expectedOffset));
    }
    return appends;
  }

  private int drawDataLength(int remainingBytes) {
    int sizeClass = random.nextInt(100);
    if (sizeClass > 0 && settings.has(Feature.EQUAL_LENGTHS)) {
      return 2 * Payloads.MARKER_BYTES;
    }
    int maxLength = sizeClass == 0 ? settings.maxDataBytes() : sizeClass < 15 ? 2048 : 64;
    int minLength = settings.has(Feature.HEADERS) ? 0 : Payloads.MARKER_BYTES;
    return minLength + random.nextInt(1 + Math.min(maxLength, remainingBytes));
  }

  private Content.CursorOperation createCursorOperation(String stream) {
    String name = CURSOR_NAMES.get(random.nextInt(CURSOR_NAMES.size()));
    long value = cursorValues.getOrDefault(stream + "/" + name, 0L);
    // 0 removes the cursor. Without a record, that would make the name unused again.
    long newValue =
        getNextOffset(stream) > 0 && random.nextInt(6) == 0 ? 0 : value + random.nextInt(1, 4);
    return switch (random.nextInt(5)) {
      case 0 -> new Content.CursorOperation(stream, name, null, newValue);
      case 1, 2 -> new Content.CursorOperation(stream, name, value, null);
      default -> new Content.CursorOperation(stream, name, value, newValue);
    };
  }

  /** Returns true once in {@code period} calls, if the seed uses {@code feature}. */
  boolean isChosen(Feature feature, int period) {
    return settings.has(feature) && random.nextInt(period) == 0;
  }
}
