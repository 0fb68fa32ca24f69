package io.tandemlog.archive.store;

/**
 * Transfers objects through the URLs of a {@link UrlSigner}. The methods block, and throw {@link
 * ObjectStoreException} if the store fails.
 */
public interface UrlClient {
  void uploadObject(String url, byte[] content);

  /** Returns the object, which must have {@code length} bytes. */
  byte[] downloadObject(String url, int length);
}
