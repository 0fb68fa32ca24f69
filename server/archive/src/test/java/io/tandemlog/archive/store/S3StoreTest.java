package io.tandemlog.archive.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.net.URI;
import java.util.UUID;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfEnvironmentVariable;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;
import software.amazon.awssdk.auth.credentials.StaticCredentialsProvider;
import software.amazon.awssdk.regions.Region;

/** Runs under {@code testing/with-s3}, which starts a real server on loopback. */
@EnabledIfEnvironmentVariable(named = "TANDEM_TEST_S3_BUCKET", matches = ".+")
@EnabledIfEnvironmentVariable(named = "AWS_ENDPOINT_URL", matches = "http://127\\.0\\.0\\.1:\\d+")
class S3StoreTest extends ObjectStoreContract {
  /** The first write to a new server can take longer than the timeout of a request. */
  @BeforeAll
  static void waitUntilWritable() {
    try (ObjectStore firstStore = openStore(System.getenv("AWS_SECRET_ACCESS_KEY"))) {
      for (int attemptCount = 1; ; attemptCount++) {
        try {
          firstStore.putObject("ready", CONTENT);
          return;
        } catch (ObjectStoreException e) {
          if (attemptCount == 6) {
            throw e;
          }
        }
      }
    }
  }

  @Override
  ObjectStore createEmptyStore() {
    return openStore(System.getenv("AWS_SECRET_ACCESS_KEY"));
  }

  @Test
  void signedUrlsTransferOneObject() {
    assertSignedUrlsWork(new HttpUrlClient());
  }

  @Test
  void listingContinuesAfterItsFirstPage() {
    IntStream.range(0, 1001).parallel().forEach(index -> store.putObject("a/" + index, CONTENT));

    assertThat(store.listObjects("a")).hasSize(1001);
  }

  @Test
  void wrongSecretIsRefused() {
    try (ObjectStore refused = openStore("wrong-secret")) {
      assertThatThrownBy(() -> refused.listObjects("a"))
          .hasMessageContaining("403, SignatureDoesNotMatch");
    }
  }

  private static ObjectStore openStore(String secret) {
    return new S3Store(
        "s3://" + System.getenv("TANDEM_TEST_S3_BUCKET") + "/a path+é/" + UUID.randomUUID() + "/",
        URI.create(System.getenv("AWS_ENDPOINT_URL")),
        Region.US_EAST_1,
        StaticCredentialsProvider.create(
            AwsBasicCredentials.create(System.getenv("AWS_ACCESS_KEY_ID"), secret)));
  }
}
