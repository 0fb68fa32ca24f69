package io.tandemlog.server.partition.state;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;

/** An immutable set of a client's sequences, in which 64 neighbors share one word of a bitmap. */
final class SequenceSet {
  static final SequenceSet EMPTY = new SequenceSet(new long[0], new long[0]);

  private static final int WORD_SHIFT = 6;

  /** The index of each word that is not zero, in ascending order. */
  private final long[] wordIndexes;

  private final long[] words;

  private SequenceSet(long[] wordIndexes, long[] words) {
    this.wordIndexes = wordIndexes;
    this.words = words;
  }

  static SequenceSet copyOf(long[] sequences) {
    if (sequences.length == 0) {
      return EMPTY;
    }
    long[] wordIndexes =
        Arrays.stream(sequences).map(sequence -> sequence >> WORD_SHIFT).sorted().toArray();
    int wordCount = 1;
    for (long wordIndex : wordIndexes) {
      if (wordIndex != wordIndexes[wordCount - 1]) {
        wordIndexes[wordCount++] = wordIndex;
      }
    }
    SequenceSet set = new SequenceSet(Arrays.copyOf(wordIndexes, wordCount), new long[wordCount]);
    for (long sequence : sequences) {
      set.words[set.findWord(sequence)] |= 1L << sequence;
    }
    return set;
  }

  boolean contains(long sequence) {
    int index = findWord(sequence);
    return index >= 0 && (words[index] & (1L << sequence)) != 0;
  }

  /** Returns the sequences in ascending order. */
  long[] toArray() {
    LongArrayList sequences = new LongArrayList();
    for (int index = 0; index < words.length; index++) {
      for (long word = words[index]; word != 0; word &= word - 1) {
        sequences.add((wordIndexes[index] << WORD_SHIFT) + Long.numberOfTrailingZeros(word));
      }
    }
    return sequences.toLongArray();
  }

  long getHeapBytes() {
    return 2L * Long.BYTES * words.length;
  }

  private int findWord(long sequence) {
    return Arrays.binarySearch(wordIndexes, sequence >> WORD_SHIFT);
  }
}
