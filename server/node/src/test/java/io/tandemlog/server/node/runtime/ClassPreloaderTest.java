package io.tandemlog.server.node.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import io.tandemlog.server.gateway.follow.FollowService;
import io.tandemlog.server.partition.PartitionLeader;
import io.tandemlog.server.partition.backup.BackupService;
import io.tandemlog.server.partition.commit.CommitDriver;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.jar.JarEntry;
import java.util.jar.JarOutputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ClassPreloaderTest {
  @Test
  void loadsOnlyTheClassesOfLeadersAndGateways(@TempDir Path directory) throws Exception {
    Path jarPath = directory.resolve("server.jar");
    try (JarOutputStream jar = new JarOutputStream(Files.newOutputStream(jarPath))) {
      for (Class<?> type :
          List.of(
              PartitionLeader.class,
              BackupService.class,
              CommitDriver.class,
              FollowService.class)) {
        jar.putNextEntry(new JarEntry(type.getName().replace('.', '/') + ".class"));
      }
    }

    assertThat(ClassPreloader.loadClasses(jarPath.toFile()))
        .containsExactly(PartitionLeader.class, CommitDriver.class, FollowService.class);
  }
}
