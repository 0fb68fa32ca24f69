package io.tandemlog.archive.memory;

import com.google.protobuf.ByteString;
import io.tandemlog.archive.store.MissingObjectException;
import io.tandemlog.archive.store.ObjectStore;
import io.tandemlog.archive.store.ObjectStoreException;
import io.tandemlog.archive.store.TruncatedObjectException;
import io.tandemlog.archive.store.UrlClient;
import io.tandemlog.archive.store.UrlSigner;
import java.util.Arrays;
import java.util.NavigableMap;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.random.RandomGenerator;

/** An object store in memory, with seeded faults. It is also the client of its own URLs. */
public final class MemoryObjectStore implements ObjectStore, UrlSigner, UrlClient {
  private static final String UPLOAD_SCHEME = "upload:";
  private static final String DOWNLOAD_SCHEME = "download:";

  private final NavigableMap<String, byte[]> objects = new TreeMap<>();
  private final RandomGenerator random;
  private int failurePercent;
  private int damagedUploadPercent;

  public MemoryObjectStore(long seed) {
    random = new SplittableRandom(seed);
  }

  /** Makes that share of calls fail. Half of the failed changes take effect. */
  public void setFailurePercent(int failurePercent) {
    this.failurePercent = failurePercent;
  }

  /** Flips one bit of that share of uploads, as a store that ignores their digests may. */
  public void setDamagedUploadPercent(int damagedUploadPercent) {
    this.damagedUploadPercent = damagedUploadPercent;
  }

  /** Returns the names of all objects, without a fault. */
  public SortedSet<String> listNames() {
    return new TreeSet<>(objects.keySet());
  }

  /** Flips one random bit of an object. */
  public void damageObject(String name) {
    byte[] content = objects.get(name);
    content[random.nextInt(content.length)] ^= (byte) (1 << random.nextInt(Byte.SIZE));
  }

  @Override
  public void putObject(String name, ByteString content) {
    applyChange(name, () -> objects.put(name, content.toByteArray()));
    if (damagedUploadPercent > 0 && random.nextInt(100) < damagedUploadPercent) {
      damageObject(name);
    }
  }

  @Override
  public byte[] readRange(String name, long position, int length) {
    applyChange(name, () -> {});
    byte[] content = objects.get(name);
    if (content == null) {
      throw new MissingObjectException("cannot read " + name + ": no such object");
    } else if (position + length > content.length) {
      throw new TruncatedObjectException(
          name, position, length, (int) Math.max(0, content.length - position));
    }
    return Arrays.copyOfRange(content, (int) position, (int) position + length);
  }

  @Override
  public SortedMap<String, Long> listObjects(String directory) {
    applyChange(directory, () -> {});
    SortedMap<String, Long> sizes = new TreeMap<>();
    objects
        .subMap(directory + "/", directory + (char) ('/' + 1))
        .forEach((name, content) -> sizes.put(name, (long) content.length));
    return sizes;
  }

  @Override
  public void deleteObject(String name) {
    applyChange(name, () -> objects.remove(name));
  }

  @Override
  public UrlSigner getUrlSigner() {
    return this;
  }

  @Override
  public String signUpload(String name) {
    return UPLOAD_SCHEME + name;
  }

  @Override
  public String signDownload(String name) {
    return DOWNLOAD_SCHEME + name;
  }

  @Override
  public void uploadObject(String url, byte[] content) {
    putObject(parseUrl(url, UPLOAD_SCHEME), content);
  }

  @Override
  public byte[] downloadObject(String url, int length) {
    return readRange(parseUrl(url, DOWNLOAD_SCHEME), 0, length);
  }

  @Override
  public String toString() {
    return "the simulated store";
  }

  private static String parseUrl(String url, String scheme) {
    if (!url.startsWith(scheme)) {
      throw new ObjectStoreException("expected a URL that starts with " + scheme);
    }
    return url.substring(scheme.length());
  }

  private void applyChange(String name, Runnable change) {
    boolean isFailure = random.nextInt(100) < failurePercent;
    if (!isFailure || random.nextBoolean()) {
      change.run();
    }
    if (isFailure) {
      throw new ObjectStoreException("injected failure of " + name);
    }
  }
}
