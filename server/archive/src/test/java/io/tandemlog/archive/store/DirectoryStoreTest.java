package io.tandemlog.archive.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DirectoryStoreTest extends ObjectStoreContract {
  @TempDir Path directory;

  @Override
  ObjectStore createEmptyStore() {
    return new DirectoryStore(directory.resolve("target"));
  }

  @Test
  void onlyOldPartialFilesAreAbandoned(@TempDir Path root) throws IOException {
    DirectoryStore cleaned = new DirectoryStore(root);
    cleaned.putObject("a/old", new byte[1]);
    Path recentFile = Files.createFile(root.resolve("a/.1.partial"));
    Path oldFile = Files.createFile(root.resolve("a/.2.partial"));
    for (Path file : List.of(oldFile, root.resolve("a/old"))) {
      Files.setLastModifiedTime(file, FileTime.fromMillis(0));
    }

    cleaned.deleteAbandonedWrites("a");

    assertThat(List.of(recentFile, root.resolve("a/old"))).allMatch(Files::exists);
    assertThat(oldFile).doesNotExist();
  }

  @Test
  void fileOfAnInterruptedWriteIsNoObject() throws IOException {
    store.putObject("a/1", CONTENT);
    Files.write(directory.resolve("target/a/.123.partial"), CONTENT);

    assertThat(store.listObjects("a")).containsOnlyKeys("a/1");
  }

  @Test
  void nameCannotLeaveTheRoot() throws IOException {
    Path outside = Files.write(directory.resolve("outside"), CONTENT);

    for (String name : List.of("../outside", outside.toString())) {
      assertThatThrownBy(() -> store.deleteObject(name)).isInstanceOf(ObjectStoreException.class);
    }
    assertThat(outside).exists();
  }
}
