package io.tandemlog.archive.memory;

import com.google.protobuf.ByteString;
import io.tandemlog.archive.store.MissingObjectException;
import io.tandemlog.archive.store.ObjectStore;
import io.tandemlog.archive.store.ObjectStoreException;
import io.tandemlog.archive.store.TruncatedObjectException;
import io.tandemlog.archive.store.UrlClient;
import io.tandemlog.archive.store.UrlSigner;
import java.util.Arrays;
import java.util.HashSet;
import java.util.NavigableMap;
import java.util.Set;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import java.util.random.RandomGenerator;

/** An object store in memory, with seeded faults. It is also the client of its own URLs. */
public final class MemoryObjectStore implements ObjectStore, UrlSigner, UrlClient {
  private static final String UPLOAD_SCHEME = "upload:";
  private static final String DOWNLOAD_SCHEME = "download:";

  private static final long TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(10);

  private final NavigableMap<String, byte[]> objects = new TreeMap<>();
  private final Set<String> stalledNames = new HashSet<>();
  private final RandomGenerator random;
  private int failurePercent;
  private int damagedUploadPercent;
  private int damagedResponsePercent;
  private int stallPercent;
  private boolean refusesDeletions;
  private long latencyNanos;
  private long elapsedNanos;
  private long readCount;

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

  /** Flips one bit of that share of the results of reads. */
  public void setDamagedResponsePercent(int damagedResponsePercent) {
    this.damagedResponsePercent = damagedResponsePercent;
  }

  /** Makes that share of calls fail only at their deadline. */
  public void setStallPercent(int stallPercent) {
    this.stallPercent = stallPercent;
  }

  /** Makes every call for one object fail at its deadline, or ends that. */
  public void setStalled(String name, boolean isStalled) {
    if (isStalled) {
      stalledNames.add(name);
    } else {
      stalledNames.remove(name);
    }
  }

  public void setRefusesDeletions(boolean refusesDeletions) {
    this.refusesDeletions = refusesDeletions;
  }

  public void setLatencyNanos(long latencyNanos) {
    this.latencyNanos = latencyNanos;
  }

  /** Calls return at once. This returns the time that those since its last call stand for. */
  public long takeElapsedNanos() {
    long nanos = elapsedNanos;
    elapsedNanos = 0;
    return nanos;
  }

  public long getReadCount() {
    return readCount;
  }

  /** Returns the names of all objects, without a fault. */
  public SortedSet<String> listNames() {
    return new TreeSet<>(objects.keySet());
  }

  /** Flips one random bit of an object. */
  public void damageObject(String name) {
    flipBit(objects.get(name));
  }

  @Override
  public void putObject(String name, ByteString content) {
    applyChange(name, () -> objects.put(name, content.toByteArray()));
    if (drawFault(damagedUploadPercent)) {
      damageObject(name);
    }
  }

  @Override
  public byte[] readRange(String name, long position, int length) {
    readCount++;
    applyChange(name, () -> {});
    byte[] content = objects.get(name);
    if (content == null) {
      throw new MissingObjectException("cannot read " + name + ": no such object");
    } else if (position + length > content.length) {
      throw new TruncatedObjectException(
          name, position, length, (int) Math.max(0, content.length - position));
    }
    byte[] bytes = Arrays.copyOfRange(content, (int) position, (int) position + length);
    if (drawFault(damagedResponsePercent)) {
      flipBit(bytes);
    }
    return bytes;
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
    if (refusesDeletions) {
      throw new ObjectStoreException("cannot delete " + name);
    }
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

  private boolean drawFault(int percent) {
    return percent > 0 && random.nextInt(100) < percent;
  }

  private void flipBit(byte[] content) {
    content[random.nextInt(content.length)] ^= (byte) (1 << random.nextInt(Byte.SIZE));
  }

  private void applyChange(String name, Runnable change) {
    boolean isStalled = stalledNames.contains(name) || drawFault(stallPercent);
    elapsedNanos += isStalled ? TIMEOUT_NANOS : latencyNanos;
    boolean isFailure = random.nextInt(100) < failurePercent || isStalled;
    if (!isFailure || random.nextBoolean()) {
      change.run();
    }
    if (isFailure) {
      throw new ObjectStoreException("injected failure of " + name);
    }
  }
}
