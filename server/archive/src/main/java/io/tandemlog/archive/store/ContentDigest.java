package io.tandemlog.archive.store;

import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.Base64;

/** The header with which an S3 server rejects an upload that has changed on its way. */
final class ContentDigest {
  /** Unlike the newer checksum headers, every S3 server checks it, also with a signed URL. */
  static final String HEADER = "Content-MD5";

  private ContentDigest() {}

  static String computeValue(ByteBuffer content) {
    try {
      MessageDigest digest = MessageDigest.getInstance("MD5");
      digest.update(content);
      return Base64.getEncoder().encodeToString(digest.digest());
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException("this JDK lacks MD5", e);
    }
  }
}
