package io.tandemlog.storage.disk;

import io.tandemlog.storage.file.BlockDirectory;
import io.tandemlog.storage.file.BlockFile;
import java.nio.ByteBuffer;
import java.util.NavigableMap;

/** Registers the operations of {@code directory} and of its files with {@code monitor}. */
record MonitoredDirectory(BlockDirectory directory, OperationMonitor monitor)
    implements BlockDirectory {
  @Override
  public int getBlockBytes() {
    return directory.getBlockBytes();
  }

  @Override
  public void discardMemory(ByteBuffer part) {
    directory.discardMemory(part);
  }

  @Override
  public ByteBuffer allocateBuffer(int bytes) {
    return directory.allocateBuffer(bytes);
  }

  @Override
  public NavigableMap<String, Long> listFiles() {
    return directory.listFiles();
  }

  @Override
  public BlockFile createFile(String name, long bytes) {
    try (var _ = monitor.startOperation()) {
      return new MonitoredFile(directory.createFile(name, bytes), monitor);
    }
  }

  @Override
  public BlockFile openFile(String name) {
    try (var _ = monitor.startOperation()) {
      return new MonitoredFile(directory.openFile(name), monitor);
    }
  }

  @Override
  public BlockFile openBufferedFile(String name) {
    try (var _ = monitor.startOperation()) {
      return new MonitoredFile(directory.openBufferedFile(name), monitor);
    }
  }

  @Override
  public void dropCachedPages(String name) {
    try (var _ = monitor.startOperation()) {
      directory.dropCachedPages(name);
    }
  }

  @Override
  public void renameFile(String oldName, String newName) {
    try (var _ = monitor.startOperation()) {
      directory.renameFile(oldName, newName);
    }
  }

  @Override
  public void deleteFile(String name) {
    try (var _ = monitor.startOperation()) {
      directory.deleteFile(name);
    }
  }

  @Override
  public void sync() {
    try (var _ = monitor.startOperation()) {
      directory.sync();
    }
  }

  @Override
  public long getFreeBytes() {
    return directory.getFreeBytes();
  }

  private record MonitoredFile(BlockFile file, OperationMonitor monitor) implements BlockFile {
    @Override
    public void read(long offset, ByteBuffer buffer) {
      try (var _ = monitor.startOperation()) {
        file.read(offset, buffer);
      }
    }

    @Override
    public void write(long offset, ByteBuffer buffer) {
      try (var _ = monitor.startOperation()) {
        file.write(offset, buffer);
      }
    }

    @Override
    public void sync() {
      try (var _ = monitor.startOperation()) {
        file.sync();
      }
    }

    @Override
    public void close() {
      file.close();
    }
  }
}
