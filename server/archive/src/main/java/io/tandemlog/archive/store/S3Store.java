package io.tandemlog.archive.store;

import com.google.protobuf.ByteString;
import java.io.UncheckedIOException;
import java.net.URI;
import java.net.URL;
import java.time.Duration;
import java.util.Objects;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.auth.credentials.AwsCredentialsProvider;
import software.amazon.awssdk.auth.credentials.DefaultCredentialsProvider;
import software.amazon.awssdk.awscore.exception.AwsServiceException;
import software.amazon.awssdk.core.checksums.RequestChecksumCalculation;
import software.amazon.awssdk.core.checksums.ResponseChecksumValidation;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.http.urlconnection.UrlConnectionHttpClient;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.regions.providers.DefaultAwsRegionProviderChain;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.S3ClientBuilder;
import software.amazon.awssdk.services.s3.S3Configuration;
import software.amazon.awssdk.services.s3.model.S3Object;
import software.amazon.awssdk.services.s3.presigner.S3Presigner;

/** Stores objects under a path of an S3 bucket. No other class refers to the AWS SDK. */
public final class S3Store implements ObjectStore, UrlSigner {
  public static final String SCHEME = "s3://";

  private static final Pattern URL = Pattern.compile(SCHEME + "([\\w.-]+)(?:/+(.*?))?/*");
  private static final Duration SIGNATURE_LIFETIME = Duration.ofMinutes(15);

  private final String bucket;
  private final String keyPrefix;
  private final S3Client client;
  private final S3Presigner presigner;

  S3Store(String url, @Nullable URI endpoint, Region region, AwsCredentialsProvider credentials) {
    Matcher matcher = URL.matcher(url);
    if (!matcher.matches()) {
      // The URL is not repeated, because it may have a credential before the bucket.
      throw new IllegalArgumentException("expected an S3 target of the form s3://BUCKET/PATH");
    }
    bucket = matcher.group(1);
    String path = Objects.requireNonNullElse(matcher.group(2), "");
    keyPrefix = path.isEmpty() ? "" : path + "/";
    // Other servers than Amazon's often lack a host name per bucket, and the optional checksums.
    S3Configuration configuration =
        S3Configuration.builder().pathStyleAccessEnabled(endpoint != null).build();
    S3ClientBuilder clientBuilder =
        S3Client.builder()
            .httpClientBuilder(UrlConnectionHttpClient.builder())
            .requestChecksumCalculation(RequestChecksumCalculation.WHEN_REQUIRED)
            .responseChecksumValidation(ResponseChecksumValidation.WHEN_REQUIRED)
            .serviceConfiguration(configuration)
            .region(region)
            .credentialsProvider(credentials);
    S3Presigner.Builder presignerBuilder =
        S3Presigner.builder()
            .serviceConfiguration(configuration)
            .region(region)
            .credentialsProvider(credentials);
    if (endpoint != null) {
      clientBuilder.endpointOverride(endpoint);
      presignerBuilder.endpointOverride(endpoint);
    }
    client = clientBuilder.build();
    presigner = presignerBuilder.build();
  }

  /**
   * Opens {@code s3://BUCKET/PATH} with the SDK's default credentials.
   *
   * @param givenEndpoint the server, or null for that of the environment, or else Amazon's
   * @param givenRegion null for that of the environment, or else for the SDK's default or, with an
   *     endpoint, us-east-1
   */
  public static ObjectStore openStore(
      String url, @Nullable URI givenEndpoint, @Nullable String givenRegion) {
    URI endpoint =
        givenEndpoint != null
            ? givenEndpoint
            : readVariable("AWS_ENDPOINT_URL_S3", "AWS_ENDPOINT_URL").map(URI::create).orElse(null);
    String region =
        givenRegion != null
            ? givenRegion
            : readVariable("AWS_REGION", "AWS_DEFAULT_REGION").orElse(null);
    if (endpoint != null && !endpoint.toString().matches("https?://[^@?]+")) {
      throw new IllegalArgumentException(
          "expected an S3 endpoint of the form http[s]://HOST[:PORT]");
    }
    try {
      Region resolvedRegion =
          region != null
              ? Region.of(region)
              : endpoint != null
                  ? Region.US_EAST_1
                  : new DefaultAwsRegionProviderChain().getRegion();
      return new S3Store(
          url, endpoint, resolvedRegion, DefaultCredentialsProvider.builder().build());
    } catch (SdkException e) {
      throw new ObjectStoreException("cannot open the S3 target: " + e.getMessage());
    }
  }

  @Override
  public void putObject(String name, ByteString content) {
    callService(
        "write",
        name,
        key ->
            client.putObject(
                request -> request.bucket(bucket).key(key),
                RequestBody.fromContentProvider(
                    content::newInput, content.size(), "application/octet-stream")));
  }

  @Override
  public byte[] readRange(String name, long position, int length) {
    String range = "bytes=" + position + "-" + (position + length - 1);
    byte[] bytes =
        callService(
            "read",
            name,
            key ->
                client
                    .getObjectAsBytes(request -> request.bucket(bucket).key(key).range(range))
                    .asByteArrayUnsafe());
    if (bytes.length != length) {
      throw createFailure("read", name, "got " + bytes.length + " bytes for the range " + range);
    }
    return bytes;
  }

  @Override
  public SortedMap<String, Long> listObjects(String directory) {
    return callService(
        "list",
        directory + "/",
        prefix -> {
          SortedMap<String, Long> sizes = new TreeMap<>();
          for (S3Object object :
              client
                  .listObjectsV2Paginator(request -> request.bucket(bucket).prefix(prefix))
                  .contents()) {
            if (!object.key().endsWith("/")) {
              sizes.put(object.key().substring(keyPrefix.length()), object.size());
            }
          }
          return sizes;
        });
  }

  @Override
  public void deleteObject(String name) {
    callService(
        "delete", name, key -> client.deleteObject(request -> request.bucket(bucket).key(key)));
  }

  @Override
  public UrlSigner getUrlSigner() {
    return this;
  }

  @Override
  public String signUpload(String name) {
    return callService(
            "sign",
            name,
            key ->
                presigner.presignPutObject(
                    signing ->
                        signing
                            .signatureDuration(SIGNATURE_LIFETIME)
                            .putObjectRequest(request -> request.bucket(bucket).key(key))))
        .url()
        .toString();
  }

  @Override
  public String signDownload(String name) {
    return callService(
            "sign",
            name,
            key ->
                presigner.presignGetObject(
                    signing ->
                        signing
                            .signatureDuration(SIGNATURE_LIFETIME)
                            .getObjectRequest(request -> request.bucket(bucket).key(key))))
        .url()
        .toString();
  }

  @Override
  public void close() {
    presigner.close();
    client.close();
  }

  @Override
  public String toString() {
    return SCHEME + bucket + "/" + keyPrefix;
  }

  private static Optional<String> readVariable(String name, String fallbackName) {
    return Optional.ofNullable(System.getenv().getOrDefault(name, System.getenv(fallbackName)));
  }

  private <T> T callService(String verb, String name, Function<String, T> callWithKey) {
    try {
      return callWithKey.apply(keyPrefix + name);
    } catch (AwsServiceException e) {
      // The server's own message can repeat the access key or the signature.
      String code = e.awsErrorDetails() == null ? null : e.awsErrorDetails().errorCode();
      throw createFailure(
          verb, name, "HTTP status " + e.statusCode() + (code == null ? "" : ", " + code));
    } catch (SdkException | UncheckedIOException e) {
      throw createFailure(verb, name, String.valueOf(e.getMessage()));
    }
  }

  private ObjectStoreException createFailure(String verb, String name, String cause) {
    return new ObjectStoreException("cannot %s %s%s: %s".formatted(verb, this, name, cause));
  }
}
