package io.tandemlog.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.tandemlog.storage.StorageSettings;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Runs {@code bin/tandem} in a miniature project, whose Maven and JDK are scripts. */
class LauncherTest {
  private static final String FAKE_MAVEN =
      """
      #!/bin/sh
      echo build >>"$BUILD_LOG"
      echo "Maven output"
      ! grep -q broken tools/cli/src/main/Source.java || exit 1
      mkdir -p benchmarks/bench/target/lib
      touch benchmarks/bench/target/tandem-bench-1.jar benchmarks/bench/target/lib/tandem-cli-1.jar benchmarks/bench/target/lib/tandem-cli-0.jar
      mkdir -p tools/testkit/target && touch tools/testkit/target/tandem-testkit-1.jar
      """;

  private static final String SERVER_OPTIONS_FILE =
      "tools/local-cluster/src/main/resources/io/tandemlog/localcluster/server-jvm.options";

  @TempDir Path directory;
  private Path project;
  private String javaOptions = "";

  @BeforeEach
  void createProject() throws IOException {
    project = directory.resolve("my project");
    for (String file :
        List.of(
            "bin/tandem",
            "bin/build.sh",
            "bin/aot-cache.sh",
            "bin/find-jdk.sh",
            "bin/memory-limit.sh",
            ".mvn/jvm.config",
            "pom.xml",
            "examples/pom.xml",
            "examples/src/main/java/io/tandemlog/examples/Agent.java",
            "tools/cli/pom.xml",
            "tools/cli/src/main/jvm/client-jvm.options",
            SERVER_OPTIONS_FILE)) {
      writeExecutable(project.resolve(file), Files.readString(Path.of("../..", file)));
    }
    Files.writeString(project.resolve("pom.xml"), "  <version>1</version>\n");
    writeSource("first");
    writeExecutable(directory.resolve("jdk/release"), "JAVA_VERSION=\"25.0.1\"\n");
    writeExecutable(
        directory.resolve("jdk/bin/java"), "#!/bin/sh\nprintf '%s\\n' \"$LC_ALL\" \"$@\"\n");
    writeExecutable(directory.resolve("jdk/bin/mvn"), FAKE_MAVEN);
  }

  @Test
  void concurrentRunsBuildOnceAndKeepStandardOutputClean() throws Exception {
    List<Process> processes =
        List.of(
            startLauncher("read", "a b"),
            startLauncher("read", "a b"),
            startLauncher("read", "a b"));
    for (Process process : processes) {
      assertThat(readOutput(process)).startsWith("C.UTF-8").endsWith("read", "a b");
    }
    assertThat(countBuilds()).isEqualTo(1);
  }

  @Test
  void onlyChangedSourcesCauseABuild() throws Exception {
    readOutput(startLauncher("status"));
    Path copy = directory.resolve("copy");
    assertThat(
            new ProcessBuilder("cp", "-r", project.toString(), copy.toString()).start().waitFor())
        .isZero();
    project = copy;
    readOutput(startLauncher("status"));
    assertThat(countBuilds()).isEqualTo(1);

    writeSource("second");
    readOutput(startLauncher("status"));
    assertThat(countBuilds()).isEqualTo(2);
  }

  @Test
  void failedBuildNeverRunsAnOlderOne() throws Exception {
    readOutput(startLauncher("status"));
    writeSource("broken");
    Process process = startLauncher("status");
    assertThat(process.inputReader(UTF_8).lines()).isEmpty();
    assertThat(process.errorReader(UTF_8).lines())
        .contains("Maven output", "tandem: the build failed");
    assertThat(process.waitFor()).isEqualTo(1);
  }

  @Test
  void serverClassPathIsOnlyTheCommandLineJar() throws Exception {
    List<String> arguments = readOutput(startLauncher("server"));
    String classPath = arguments.get(arguments.indexOf("-cp") + 1);
    assertThat(classPath).endsWith("/lib/tandem-cli-1.jar").doesNotContain(":");
    assertThat(readOutput(startLauncher("bench")))
        .contains("-Dtandem.server.class.path=" + classPath);
  }

  @ParameterizedTest
  @CsvSource({
    "0::/, memory.max",
    "0::/system.slice/tandem.service, system.slice/tandem.service/memory.max",
    "0::/system.slice/tandem.service, system.slice/memory.max",
    "4:memory:/node, memory/node/memory.limit_in_bytes",
    "4:memory:/docker/1234, memory/memory.limit_in_bytes"
  })
  void findsTheMemoryLimitOfAControlGroup(String group, String limitFile) throws Exception {
    writeExecutable(directory.resolve("cgroup"), "1:cpu:/other\n" + group + "\n");
    writeExecutable(directory.resolve("groups/memory.max"), "max\n");
    writeExecutable(directory.resolve("groups").resolve(limitFile), "209715200\n");

    assertThat(runMemoryScript("list_cgroup_limits cgroup groups")).containsExactly("209715200");
  }

  @ParameterizedTest
  @CsvSource({
    "'', max, 976",
    "'', 629145600, 600",
    "'', 4294967296, 976",
    "'', 18446744073709551615, 976",
    "-XX:MaxRAM=2G, 629145600, 2048",
    "-XX:MaxRAM=629145600, max, 600",
    "-XX:MaxRAM=614400k -XX:MaxRAMPercentage=20, max, 600",
    "-XX:MaxRAM=200m -XX:MaxRAM=4g, max, 4096"
  })
  void findsTheMemorySizeThatTheJvmUses(String options, String groupLimit, String mebibytes)
      throws Exception {
    writeExecutable(directory.resolve("proc/meminfo"), "MemTotal:  1000000 kB\nMemFree: 1 kB\n");
    writeExecutable(directory.resolve("proc/self/cgroup"), "0::/\n");
    writeExecutable(directory.resolve("groups/memory.max"), groupLimit + "\n");

    assertThat(runMemoryScript("get_memory_mebibytes '" + options + "' proc groups"))
        .containsExactly(mebibytes);
  }

  @Test
  void limitsAddUpToAtMostTheMemoryAtEverySize() throws Exception {
    String defaultOptions = Files.readString(project.resolve(SERVER_OPTIONS_FILE));
    List<String> lines =
        runMemoryScript(
            """
            for size in {400..8192}; do
              jvm_options=()
              append_size_options $size
              echo $size "${jvm_options[@]}"
            done
            """);

    assertThat(lines).hasSize(8192 - 399);
    long defaultPercent = findOption(defaultOptions, "MaxRAMPercentage", -1);
    for (String line : lines) {
      long memoryMebibytes = Long.parseLong(line.split(" ", -1)[0]);
      long percent = findOption(line, "MaxRAMPercentage", defaultPercent);
      long heapMebibytes = memoryMebibytes * percent / 100;
      long directMebibytes = findOption(line, "MaxDirectMemorySize", heapMebibytes);
      StorageSettings storage = StorageSettings.forMemory((2 * heapMebibytes) << 20);
      long storageMebibytes = (storage.ringBytes() + storage.storeMemoryBytes()) >> 20;
      // See journal/decisions/launcher.md for the JVM's own memory.
      long jvmMebibytes = memoryMebibytes <= 512 ? 70 : 150 + heapMebibytes / 16;

      assertThat(heapMebibytes + directMebibytes + storageMebibytes + jvmMebibytes)
          .as(line)
          .isLessThanOrEqualTo(memoryMebibytes);
      assertThat(directMebibytes).as(line).isGreaterThanOrEqualTo(160);
      assertThat(percent).as(line).isBetween(memoryMebibytes < 1024 ? 25L : 35L, 35L);
    }
  }

  @ParameterizedTest
  @CsvSource({
    "200m, true, true",
    "300m, true, true",
    "400m, true, true",
    "512m, true, true",
    "600m, false, true",
    "2g, false, true",
    "3g, false, false"
  })
  void serverOptionsFollowTheMemorySize(String size, boolean hasSmallHeap, boolean returnsMemory)
      throws Exception {
    writeExecutable(
        directory.resolve("jdk/bin/java"),
        "#!/bin/sh\nprintf '%s\\n' \"threshold=$MALLOC_MMAP_THRESHOLD_\" \"$@\"\n");
    javaOptions = "-XX:MaxRAM=" + size;

    List<String> lines = readOutput(startLauncher("server"));

    assertThat(lines.contains("-XX:MaxRAMPercentage=25")).isEqualTo(hasSmallHeap);
    assertThat(lines.contains("threshold=262144")).isEqualTo(returnsMemory);
  }

  @Test
  void oldBuildIsDeletedOnlyOnceNoProcessUsesIt() throws Exception {
    List<String> arguments = readOutput(startLauncher("server"));
    Path libraries = Path.of(arguments.get(arguments.indexOf("-cp") + 1)).getParent();
    Process node = new ProcessBuilder("sh", "-c", "read line", libraries.toString()).start();
    try {
      for (String version : List.of("second", "third", "fourth")) {
        writeSource(version);
        readOutput(startLauncher("status"));
      }
      assertThat(libraries).exists();
    } finally {
      node.destroyForcibly().waitFor();
    }
    writeSource("fifth");
    readOutput(startLauncher("status"));
    assertThat(libraries).doesNotExist();
  }

  @Test
  void closedStandardInputLeavesNoDescriptorForTheJvm() throws Exception {
    Path launcher = project.resolve("bin/tandem");
    Files.move(launcher, project.resolve("bin/original"));
    writeExecutable(launcher, "#!/bin/sh\nexec \"$(dirname \"$0\")/original\" \"$@\" <&-\n");
    writeExecutable(directory.resolve("jdk/bin/java"), "#!/bin/sh\nreadlink /proc/self/fd/0\n");

    assertThat(readOutput(startLauncher("commit"))).containsExactly("/dev/null");
  }

  private List<String> runMemoryScript(String commands) throws Exception {
    String script = "set -euo pipefail; source \"$0\"; " + commands;
    return readOutput(
        new ProcessBuilder("bash", "-c", script, project.resolve("bin/memory-limit.sh").toString())
            .directory(directory.toFile())
            .start());
  }

  private static long findOption(String options, String name, long defaultValue) {
    Matcher matcher = Pattern.compile("-XX:" + name + "=(\\d+)").matcher(options);
    return matcher.find() ? Long.parseLong(matcher.group(1)) : defaultValue;
  }

  private Process startLauncher(String... arguments) throws IOException {
    List<String> command = new ArrayList<>(List.of(project.resolve("bin/tandem").toString()));
    command.addAll(List.of(arguments));
    ProcessBuilder builder = new ProcessBuilder(command);
    builder.environment().put("JAVA_HOME", directory.resolve("jdk").toString());
    builder.environment().put("PATH", directory.resolve("jdk/bin") + ":" + System.getenv("PATH"));
    builder.environment().put("BUILD_LOG", directory.resolve("builds.log").toString());
    builder.environment().put("LC_ALL", "C");
    builder.environment().put("TANDEM_JAVA_OPTS", javaOptions);
    return builder.start();
  }

  private static List<String> readOutput(Process process) throws InterruptedException {
    List<String> lines = process.inputReader(UTF_8).lines().toList();
    List<String> errorLines = process.errorReader(UTF_8).lines().toList();
    assertThat(process.waitFor()).as("exit code after %s", errorLines).isZero();
    return lines;
  }

  private int countBuilds() throws IOException {
    return Files.readAllLines(directory.resolve("builds.log")).size();
  }

  private void writeSource(String content) throws IOException {
    Files.writeString(project.resolve("tools/cli/src/main/Source.java"), content);
  }

  private static void writeExecutable(Path file, String content) throws IOException {
    Files.createDirectories(file.getParent());
    Files.writeString(file, content);
    Files.setPosixFilePermissions(file, PosixFilePermissions.fromString("rwx------"));
  }
}
