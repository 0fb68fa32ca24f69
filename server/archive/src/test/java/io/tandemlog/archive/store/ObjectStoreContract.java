package io.tandemlog.archive.store;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** What every {@link ObjectStore} must do. */
abstract class ObjectStoreContract {
  static final byte[] CONTENT = "0123456789".getBytes(UTF_8);

  ObjectStore store;

  abstract ObjectStore createEmptyStore();

  @BeforeEach
  void openStore() {
    store = createEmptyStore();
  }

  @AfterEach
  void closeStore() {
    store.close();
  }

  @Test
  void rangesOfALargeObjectAreReadBack() {
    byte[] content = new byte[9 << 20];
    new SplittableRandom(1).nextBytes(content);
    store.putObject("a/b/large", content);

    assertThat(Arrays.mismatch(store.readRange("a/b/large", 0, content.length), content))
        .isEqualTo(-1);
    assertThat(store.readRange("a/b/large", content.length - 3, 3))
        .isEqualTo(Arrays.copyOfRange(content, content.length - 3, content.length));
  }

  @Test
  void repeatedPutReplacesTheObject() {
    store.putObject("a/object", CONTENT);
    store.putObject("a/object", new byte[] {7});

    assertThat(store.listObjects("a")).isEqualTo(Map.of("a/object", 1L));
    assertThat(store.readRange("a/object", 0, 1)).containsExactly(7);
  }

  @Test
  void missingBytesAreAnErrorThatNamesTheObject() {
    store.putObject("a/object", CONTENT);

    assertThatThrownBy(() -> store.readRange("a/missing", 0, 1))
        .isInstanceOf(MissingObjectException.class)
        .hasMessageContaining("a/missing");
    assertThatThrownBy(() -> store.readRange("a/object", 5, 6))
        .isInstanceOfSatisfying(
            TruncatedObjectException.class, e -> assertThat(e.getAvailableBytes()).isEqualTo(5))
        .hasMessageContaining("a/object");
    assertThatThrownBy(() -> store.readRange("a/object", 20, 6))
        .isInstanceOfSatisfying(
            TruncatedObjectException.class, e -> assertThat(e.getAvailableBytes()).isZero());
  }

  @Test
  void listingHasOnlyTheObjectsUnderTheDirectory() {
    assertThat(store.listObjects("a")).isEmpty();
    List.of("a/1", "a/b/2", "ab/3", "b/4").forEach(name -> store.putObject(name, CONTENT));

    assertThat(store.listObjects("a")).isEqualTo(Map.of("a/1", 10L, "a/b/2", 10L));
  }

  @Test
  void directoryListingHasOnlyTheDirectChildren() {
    assertThat(store.listDirectories("a")).isEmpty();
    List.of("a/1", "a/b/2", "a/b/3", "a/c/d/4", "ab/e/5")
        .forEach(name -> store.putObject(name, CONTENT));

    assertThat(store.listDirectories("a")).containsExactly("a/b", "a/c");
  }

  @Test
  void deleteIsIdempotent() {
    store.putObject("a/1", CONTENT);
    store.putObject("a/2", CONTENT);
    store.deleteObject("a/1");
    store.deleteObject("a/1");

    assertThat(store.listObjects("a")).containsOnlyKeys("a/2");
  }

  void assertSignedUrlsWork(UrlClient client) {
    UrlSigner signer = store.getUrlSigner();
    client.uploadObject(signer.signUpload("a/signed"), CONTENT);

    assertThat(store.readRange("a/signed", 0, CONTENT.length)).isEqualTo(CONTENT);
    assertThat(client.downloadObject(signer.signDownload("a/signed"), CONTENT.length))
        .isEqualTo(CONTENT);
    assertThatThrownBy(() -> client.downloadObject(signer.signDownload("a/signed"), 11))
        .isInstanceOf(ObjectStoreException.class);
    assertThatThrownBy(() -> client.uploadObject(signer.signDownload("a/signed"), CONTENT))
        .isInstanceOf(ObjectStoreException.class)
        .hasMessageNotContaining("X-Amz");
  }
}
