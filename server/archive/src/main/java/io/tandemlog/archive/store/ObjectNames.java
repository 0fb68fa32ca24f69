package io.tandemlog.archive.store;

import java.util.SortedSet;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Operations on the names of an {@link ObjectStore}. */
final class ObjectNames {
  private ObjectNames() {}

  /** Returns the directories directly under {@code parent}, with which all {@code names} start. */
  static SortedSet<String> findDirectories(String parent, Stream<String> names) {
    int segmentIndex = parent.length() + 1;
    return names
        .filter(name -> name.indexOf('/', segmentIndex) >= 0)
        .map(name -> name.substring(0, name.indexOf('/', segmentIndex)))
        .collect(Collectors.toCollection(TreeSet::new));
  }
}
