package io.tandemlog.simulator.run;

import io.tandemlog.raft.Raft;
import io.tandemlog.server.kernel.Counters;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.classfile.ClassFile;
import java.lang.classfile.constantpool.MemberRefEntry;
import java.lang.classfile.constantpool.PoolEntry;
import java.lang.classfile.constantpool.StringEntry;
import java.net.URISyntaxException;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * Finds the names of all {@link Counters} in the compiled server, so that no list has to be kept up
 * to date. A name is a string constant such as {@code area.event} in a class that counts events.
 */
final class RecoveryCounters {
  /**
   * The paths that need a part which the simulator replaces, a loss that no seed allows, or a
   * coincidence that few have, with the test that runs each.
   */
  static final Map<String, String> TESTS_OUTSIDE_SIMULATOR =
      Map.of(
          "replication.detached_entry_received",
          "ReplayDamageTest.entriesBehindDamageSurviveAfterThePeersHaveReleasedTheDamagedEntry",
          "archive.damaged_record",
          "ArchiveReadTest.statusNamesADamagedRecordUntilItIsTrimmed",
          "security.tls_failed",
          "TlsClusterTest.invalidAndUnfinishedHandshakesEndOnlyTheirConnections",
          "replication.state_machine_failed",
          "InconsistentReplicaTest.wrongMemoryIsReplacedByTheCheckpoint",
          "replication.replica_halted",
          "InconsistentReplicaTest.followerWithAWrongOffsetIsRebuiltFromASnapshot",
          "controller.splits_merged",
          "SplitRecoveryTest.controllerThatHasLostASplitAdoptsIt",
          "raft.fork_detected",
          "LogForkTest.forkWaitsForTheOperatorWhoChoosesASide",
          "replication.forked_replica_rebuilt",
          "LogForkTest.replicaThatReturnsAfterTrustDiskIsRebuilt");

  private static final List<String> REFUSAL_CODES =
      List.of("DISK_FULL", "OVERLOADED", "UNAVAILABLE");

  /** The last parts of the names that are concatenated at run time. */
  private static final Map<String, List<String>> SUFFIXES_BY_PREFIX =
      Map.of(
          "commit.refused_by_gateway.",
              List.of("ABORTED", "DISK_FULL", "OVERLOADED", "QUOTA_EXCEEDED", "UNAVAILABLE"),
          "commit.refused_by_leader.", REFUSAL_CODES,
          "connection.evicted.",
              List.of("input_limit", "input_stalled", "output_limit", "output_stalled"));

  private static final Set<String> COUNTING_METHODS = Set.of("increment", "countEvent");

  /** The compiler marks the argument of a concatenation with the character 1. */
  private static final Pattern NAME = Pattern.compile("([a-z]+\\.[a-z_.]+)(\\x01)?");

  private RecoveryCounters() {}

  static Set<String> findNames() {
    Set<String> names = new TreeSet<>();
    try {
      for (Class<?> moduleClass : List.of(Counters.class, Raft.class)) {
        Path location =
            Path.of(moduleClass.getProtectionDomain().getCodeSource().getLocation().toURI());
        if (Files.isDirectory(location)) {
          addNamesUnder(location, names);
        } else {
          try (FileSystem archive = FileSystems.newFileSystem(location)) {
            addNamesUnder(archive.getPath("/"), names);
          }
        }
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    } catch (URISyntaxException e) {
      throw new IllegalStateException(e);
    }
    return names;
  }

  private static void addNamesUnder(Path directory, Set<String> names) throws IOException {
    try (Stream<Path> paths = Files.walk(directory)) {
      for (Path file : paths.filter(path -> path.toString().endsWith(".class")).toList()) {
        List<PoolEntry> constants = new ArrayList<>();
        ClassFile.of().parse(file).constantPool().forEach(constants::add);
        if (constants.stream().anyMatch(RecoveryCounters::isCountingMethod)) {
          constants.forEach(constant -> addNames(constant, names));
        }
      }
    }
  }

  private static boolean isCountingMethod(PoolEntry constant) {
    return constant instanceof MemberRefEntry method
        && COUNTING_METHODS.contains(method.name().stringValue());
  }

  private static void addNames(PoolEntry constant, Set<String> names) {
    Matcher matcher = NAME.matcher(constant instanceof StringEntry text ? text.stringValue() : "");
    // The join commands have names of the same form.
    if (matcher.matches() && !matcher.group(1).startsWith("join.")) {
      String prefix = matcher.group(1);
      // An unknown prefix stays in the list as it is, and so is reported as unreached.
      SUFFIXES_BY_PREFIX
          .getOrDefault(prefix, List.of(""))
          .forEach(suffix -> names.add(prefix + suffix));
    }
  }
}
