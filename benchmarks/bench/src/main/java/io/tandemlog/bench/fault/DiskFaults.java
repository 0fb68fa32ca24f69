package io.tandemlog.bench.fault;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;

/** Changes the data directory of a node that is not running, or is paused. */
final class DiskFaults {
  private static final int MAX_DAMAGED_FILES = 8;
  private static final int MAX_ATTEMPTS_PER_FILE = 256;

  private DiskFaults() {}

  static void copyDirectory(Path source, Path destination) throws IOException {
    try (Stream<Path> paths = Files.walk(source)) {
      for (Path path : paths.toList()) {
        try {
          Files.copy(path, destination.resolve(source.relativize(path)));
        } catch (NoSuchFileException e) {
          // A deletion that began before the pause has completed.
        }
      }
    }
  }

  /** Flips one bit in each of a few files, and returns where. */
  static List<String> flipBits(Path directory, Random random) throws IOException {
    List<Path> files;
    try (Stream<Path> paths = Files.walk(directory)) {
      files = new ArrayList<>(paths.filter(Files::isRegularFile).sorted().toList());
    }
    // A node never reads data that it has moved aside after an earlier fault.
    files.removeIf(file -> directory.relativize(file).toString().contains(".quarantined"));
    Collections.shuffle(files, random);
    List<String> locations = new ArrayList<>();
    for (Path file : files) {
      long position = locations.size() < MAX_DAMAGED_FILES ? flipBit(file, random) : -1;
      if (position >= 0) {
        locations.add(directory.relativize(file) + "@" + position);
      }
    }
    return locations;
  }

  // Zero bytes are skipped, because most are preallocated space that nothing reads.
  private static long flipBit(Path path, Random random) throws IOException {
    try (RandomAccessFile file = new RandomAccessFile(path.toFile(), "rw")) {
      for (int attempt = 0; attempt < MAX_ATTEMPTS_PER_FILE && file.length() > 0; attempt++) {
        long position = random.nextLong(file.length());
        file.seek(position);
        int value = file.read();
        if (value != 0) {
          file.seek(position);
          file.write(value ^ (1 << random.nextInt(Byte.SIZE)));
          return position;
        }
      }
      return -1;
    }
  }
}
