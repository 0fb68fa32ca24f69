package io.tandemlog.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.List;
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
            "tools/local-cluster/src/main/resources/io/tandemlog/localcluster/server-jvm.options")) {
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
    String script = "set -euo pipefail; source \"$0\"; list_cgroup_limits cgroup groups";

    Process process =
        new ProcessBuilder("bash", "-c", script, project.resolve("bin/memory-limit.sh").toString())
            .directory(directory.toFile())
            .start();

    assertThat(readOutput(process)).containsExactly("209715200");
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
